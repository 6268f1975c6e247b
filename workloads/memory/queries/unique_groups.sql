-- class: heavy
-- weight: 1
SELECT event_count, count(*) AS group_count, sum(duration_ms) AS duration_ms
FROM (SELECT count(*) AS event_count, max(duration_ms) AS duration_ms FROM events WHERE event_id < ${half_count} GROUP BY session_id + duration_ms) AS grouped
GROUP BY event_count ORDER BY event_count
