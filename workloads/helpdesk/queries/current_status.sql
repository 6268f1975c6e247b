-- class: light
-- weight: 8
SELECT status, count(*) AS ticket_count
FROM (SELECT a.status, row_number() OVER (PARTITION BY a.ticket_id ORDER BY a.created_at DESC) AS recency FROM activities a
      WHERE a.tenant_id = ${tenant_id} AND a.created_at >= TIMESTAMP '${start_time}' AND a.created_at < TIMESTAMP '${end_time}') ranked
WHERE recency = 1 GROUP BY 1 ORDER BY 1
