-- class: heavy
-- weight: 1
SELECT count(*), max(b.page_path) FROM events a JOIN events b ON a.event_id = b.session_id
