-- class: light
-- weight: 1
SELECT max(CAST(CAST(event_time AS text) AS timestamp))
FROM samples
