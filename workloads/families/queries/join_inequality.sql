-- class: light
-- weight: 1
SELECT count(*)
FROM samples a JOIN samples b ON a.owner_id = b.owner_id AND b.event_time > a.event_time AND b.event_time < a.event_time + INTERVAL '7 days'
