-- class: light
-- weight: 1
SELECT count(*), max(row_count) FROM (SELECT url, count(*) AS row_count
FROM samples GROUP BY url HAVING max(score) > 100) groups
