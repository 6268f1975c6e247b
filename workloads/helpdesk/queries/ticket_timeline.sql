-- class: light
-- weight: 14
SELECT a.created_at, a.kind, a.status, g.agent_name, a.excerpt
FROM activities a LEFT JOIN agents g ON g.tenant_id = a.tenant_id AND g.agent_id = a.agent_id
WHERE a.tenant_id = ${tenant_id} AND a.ticket_id = ${ticket_id}
ORDER BY a.created_at, a.activity_id
