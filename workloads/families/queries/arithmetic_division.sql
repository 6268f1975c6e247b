-- class: light
-- weight: 1
SELECT max(amount / (category + 1)), sum(id / (category + 1))
FROM samples
