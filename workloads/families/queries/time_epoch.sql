-- class: light
-- weight: 1
SELECT max(to_timestamp(id * 7)), max(CAST(event_time AS date) - DATE '2026-01-01'), max(CAST(date_trunc('week', event_time) AS timestamp)), max(extract(week FROM event_time))
FROM samples
