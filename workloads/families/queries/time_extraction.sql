-- class: light
-- weight: 1
SELECT sum(extract(year FROM event_time) + extract(dow FROM event_time) + extract(hour FROM event_time))
FROM samples
