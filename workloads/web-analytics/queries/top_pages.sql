-- class: light
-- weight: 14
SELECT url_path, count(DISTINCT visitor_id) AS visitor_count, count(*) AS view_count
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
