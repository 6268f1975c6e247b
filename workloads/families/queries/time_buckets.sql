-- class: light
-- weight: 1
SELECT max(floor(extract(epoch FROM event_time) / 300) * 300)
FROM samples
