-- class: light
-- weight: 4
SELECT CAST(created_at AS date) AS view_date, percentile_cont(0.75) WITHIN GROUP (ORDER BY load_millis) AS p75_millis
FROM page_events
WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 1
