-- class: light
-- weight: 12
SELECT t.priority, count(*) AS ticket_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM r.replied_at - t.opened_at)) AS median_seconds
FROM tickets t JOIN (SELECT a.ticket_id, min(a.created_at) AS replied_at FROM activities a
                     WHERE a.tenant_id = ${tenant_id} AND a.created_at >= TIMESTAMP '${start_time}' AND a.created_at < TIMESTAMP '${end_time}' AND a.kind = 'reply'
                     GROUP BY 1) r ON r.ticket_id = t.ticket_id
WHERE t.tenant_id = ${tenant_id} AND t.opened_at >= TIMESTAMP '${start_time}' AND t.opened_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 1
