-- class: light
-- weight: 14
SELECT g.agent_name, g.team_name, count(DISTINCT a.ticket_id) AS ticket_count, count(*) FILTER (WHERE a.kind = 'reply') AS reply_count,
       avg(a.handle_seconds) AS mean_seconds, max(a.created_at) AS last_active
FROM activities a JOIN agents g ON g.tenant_id = a.tenant_id AND g.agent_id = a.agent_id
WHERE a.tenant_id = ${tenant_id} AND a.created_at >= TIMESTAMP '${start_time}' AND a.created_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20
