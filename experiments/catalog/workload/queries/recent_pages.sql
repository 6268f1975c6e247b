-- class: light
-- weight: 1
SELECT page, count(*) FROM events WHERE tenant_id = ${tenant} AND event_time >= '2026-11-01' GROUP BY page ORDER BY 2 DESC LIMIT 10
