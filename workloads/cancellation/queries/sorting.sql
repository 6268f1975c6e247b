-- class: heavy
-- weight: 1
SELECT page_path, event_time, event_id FROM events ORDER BY page_path, event_time
