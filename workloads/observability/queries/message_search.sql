-- class: light
-- weight: 12
SELECT s.start_time, s.span_id, s.trace_id, s.route_name, s.message
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
  AND s.message ILIKE '%${search_text}%'
ORDER BY s.start_time DESC, s.span_id LIMIT 50
