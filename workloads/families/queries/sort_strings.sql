-- class: light
-- weight: 1
SELECT max(id) FROM (SELECT id, row_number() OVER (ORDER BY url, id) AS position
FROM samples) ranked WHERE position % 1000 = 0
