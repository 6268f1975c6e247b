-- class: light
-- weight: 20
SELECT i.issue_id, i.title, i.assignee, count(*) AS event_count, count(DISTINCT e.user_email) AS user_count,
       min(e.received_at) AS first_seen, max(e.received_at) AS last_seen
FROM errors e JOIN issues i ON i.tenant_id = e.tenant_id AND i.issue_id = e.issue_id
WHERE e.tenant_id = '${tenant_id}' AND e.received_at >= TIMESTAMP '${start_time}' AND e.received_at < TIMESTAMP '${end_time}'
  AND i.status = 'unresolved' AND e.environment = 'production'
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 25
