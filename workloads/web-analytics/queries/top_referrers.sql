-- class: light
-- weight: 10
SELECT coalesce(regexp_replace(referrer_domain, '^www\.', ''), 'direct') AS source, count(DISTINCT visit_id) AS visit_count
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
