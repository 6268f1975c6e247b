-- class: light
-- weight: 8
SELECT s.trace_id, count(*) AS span_count, count(DISTINCT s.service_id) AS service_count, max(s.duration_ms) AS longest_ms
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
GROUP BY s.trace_id HAVING max(s.status_code) >= 500 ORDER BY longest_ms DESC, s.trace_id LIMIT 20
