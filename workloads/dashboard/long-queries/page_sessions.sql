-- class: light
-- weight: 1
SELECT e.page_path, count(DISTINCT e.session_id) AS session_count, count(*) AS event_count
FROM events e
WHERE e.tenant_id = ${tenant_id}
  AND e.event_time >= TIMESTAMP '${heavy_start_time}' AND e.event_time < TIMESTAMP '${end_time}'
GROUP BY e.page_path ORDER BY session_count DESC, e.page_path LIMIT 20
