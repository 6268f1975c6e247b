-- class: heavy
-- weight: 1
SELECT max(event_count) FROM (SELECT count(*) AS event_count FROM events GROUP BY session_id, event_time) AS grouped
