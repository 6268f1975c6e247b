-- class: light
-- weight: 6
SELECT split_part(s.message, ' backend-', 1) AS cause, count(*) AS span_count, count(DISTINCT s.host_name) AS host_count
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
  AND s.status_code >= 400
GROUP BY 1 ORDER BY span_count DESC, cause
