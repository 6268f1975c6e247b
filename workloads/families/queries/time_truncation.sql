-- class: light
-- weight: 1
SELECT max(date_trunc('hour', event_time)), max(CAST(date_trunc('month', event_time) AS timestamp)), max(CAST(event_time AS date))
FROM samples
