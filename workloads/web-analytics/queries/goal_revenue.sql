-- class: light
-- weight: 5
SELECT event_name, CAST(event_data AS json) ->> 'plan' AS plan, count(*) AS event_count,
       sum(CAST(CAST(event_data AS json) ->> 'revenue' AS bigint)) AS revenue
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND event_name IS NOT NULL
GROUP BY 1, 2 ORDER BY 1, 2
