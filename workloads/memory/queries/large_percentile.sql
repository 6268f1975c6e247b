-- class: heavy
-- weight: 1
SELECT is_error, percentile_disc(0.9) WITHIN GROUP (ORDER BY session_id) AS session_id, mode() WITHIN GROUP (ORDER BY page_path) AS page_path
FROM events WHERE event_id < ${tenth_count} GROUP BY is_error ORDER BY is_error
