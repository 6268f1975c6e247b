-- class: light
-- weight: 6
SELECT status, count(*) AS change_count, avg(extract(epoch FROM next_time - created_at)) / 3600 AS mean_hours
FROM (SELECT a.status, a.created_at, lead(a.created_at) OVER (PARTITION BY a.ticket_id ORDER BY a.created_at) AS next_time FROM activities a
      WHERE a.tenant_id = ${tenant_id} AND a.created_at >= TIMESTAMP '${start_time}' AND a.created_at < TIMESTAMP '${end_time}') changes
GROUP BY 1 ORDER BY 1
