-- class: light
-- weight: 1
SELECT approx_count_distinct(owner_id) > 0, approx_count_distinct(url) > 0
FROM samples
