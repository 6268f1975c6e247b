-- class: light
-- weight: 1
SELECT max(total), sum(row_count) FROM (SELECT sum(amount) OVER w AS total, count(*) OVER w AS row_count
FROM samples WINDOW w AS (PARTITION BY category ORDER BY event_time RANGE INTERVAL '1 day' PRECEDING)) frames
