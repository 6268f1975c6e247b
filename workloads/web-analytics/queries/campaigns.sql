-- class: light
-- weight: 6
SELECT split_part(split_part(url_query, 'utm_campaign=', 2), '&', 1) AS campaign, count(DISTINCT visit_id) AS visit_count
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND url_query LIKE '%utm_campaign=%'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
