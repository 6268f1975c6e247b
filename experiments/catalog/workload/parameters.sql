SELECT range * 60 AS tenant FROM range(1, 51)
