-- class: heavy
-- weight: 1
SELECT event_id, duration_ms FROM events WHERE event_id < ${half_count}
