-- class: light
-- weight: 1
SELECT sum(quantity * category + id % 7 - id / 3)
FROM samples
