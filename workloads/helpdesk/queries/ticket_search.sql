-- class: light
-- weight: 8
SELECT t.ticket_id, t.subject, t.opened_at
FROM tickets t
WHERE t.tenant_id = ${tenant_id} AND t.opened_at >= TIMESTAMP '${start_time}' AND t.opened_at < TIMESTAMP '${end_time}'
  AND EXISTS (SELECT 1 FROM activities a WHERE a.tenant_id = t.tenant_id AND a.ticket_id = t.ticket_id
              AND a.created_at >= TIMESTAMP '${start_time}' AND a.excerpt ILIKE '%${search_text}%')
ORDER BY t.opened_at DESC, t.ticket_id LIMIT 25
