-- class: heavy
-- weight: 1
SELECT e.page_path, count(DISTINCT e.user_id) AS user_count, count(*) AS event_count
FROM events e
WHERE e.event_time >= TIMESTAMP '${start_time}' AND e.event_time < TIMESTAMP '${end_time}'
GROUP BY e.page_path ORDER BY user_count DESC, e.page_path LIMIT 100
