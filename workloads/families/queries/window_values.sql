-- class: light
-- weight: 1
SELECT sum(tile), max(share), sum(first_id % 7) FROM (SELECT ntile(10) OVER w AS tile, percent_rank() OVER w AS share, first_value(id) OVER w AS first_id
FROM samples WINDOW w AS (ORDER BY score, id)) ranked
