-- class: heavy
-- weight: 1
SELECT count(*) AS event_count, count(s.session_id) AS match_count, sum(e.duration_ms + s.duration_ms) AS duration_ms
FROM (SELECT duration_ms, CASE WHEN event_id % 10 = 0 THEN event_id ELSE 1 END AS skewed_key FROM events WHERE event_id < ${quarter_count}) AS e
FULL JOIN (SELECT event_id, session_id, duration_ms FROM events WHERE event_id < ${tenth_count}) AS s ON s.event_id = e.skewed_key
