-- class: light
-- weight: 14
SELECT issue_id, date_trunc('day', received_at) AS day_start, count(*) AS event_count
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}'
  AND issue_id IN (SELECT issue_id FROM errors
                   WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}'
                   GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5)
GROUP BY 1, 2 ORDER BY 1, 2
