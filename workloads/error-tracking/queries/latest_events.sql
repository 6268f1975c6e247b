-- class: light
-- weight: 8
SELECT DISTINCT ON (issue_id) issue_id, event_id, received_at, release_name, message
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}' AND severity = 'fatal'
ORDER BY issue_id, received_at DESC, event_id LIMIT 100
