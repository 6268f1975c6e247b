-- class: light
-- weight: 1
SELECT sum(position), sum(previous) FROM (SELECT row_number() OVER w AS position, lag(quantity) OVER w AS previous
FROM samples WINDOW w AS (PARTITION BY owner_id ORDER BY id)) ranked
