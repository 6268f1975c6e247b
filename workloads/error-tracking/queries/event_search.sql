-- class: light
-- weight: 12
SELECT event_id, received_at, user_email, message
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}' AND message ILIKE '%${search_text}%'
ORDER BY received_at DESC, event_id LIMIT 50
