-- class: heavy
-- weight: 1
SELECT tenant_id, date_trunc('week', created_at) AS week_start, count(*) AS event_count, count(DISTINCT visitor_id) AS visitor_count
FROM page_events GROUP BY 1, 2 ORDER BY 3 DESC, 4 DESC, 2, 1 LIMIT 100
