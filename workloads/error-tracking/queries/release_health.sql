-- class: light
-- weight: 12
SELECT release_name, count(DISTINCT user_email) AS user_count,
       count(DISTINCT user_email) FILTER (WHERE 'handled:false' = ANY (tags)) AS crashed_user_count, count(DISTINCT issue_id) AS issue_count
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 1
