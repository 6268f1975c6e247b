-- class: light
-- weight: 16
SELECT date_trunc('hour', created_at) AS hour_start, count(*) AS view_count, count(DISTINCT visitor_id) AS visitor_count
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND event_name IS NULL
GROUP BY 1 ORDER BY 1
