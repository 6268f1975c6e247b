-- class: light
-- weight: 1
SELECT max(total), sum(peak) FROM (SELECT sum(amount) OVER w AS total, max(quantity) OVER w AS peak
FROM samples WINDOW w AS (PARTITION BY category ORDER BY id ROWS 20 PRECEDING)) frames
