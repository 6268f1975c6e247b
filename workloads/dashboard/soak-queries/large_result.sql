-- class: heavy
-- weight: 1
SELECT event_id, user_id, page_path, duration_ms FROM events WHERE event_id % 4 = 0 ORDER BY page_path, event_id
