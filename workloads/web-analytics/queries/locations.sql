-- class: light
-- weight: 12
SELECT v.country, v.device, count(DISTINCT e.visitor_id) AS visitor_count
FROM page_events e JOIN visitors v ON v.tenant_id = e.tenant_id AND v.visitor_id = e.visitor_id
WHERE e.tenant_id = '${tenant_id}' AND e.created_at >= TIMESTAMP '${start_time}' AND e.created_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30
