-- class: light
-- weight: 8
SELECT project_id, environment, avg(duration_ms) AS mean_ms, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS p50_ms,
       percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms) AS p95_ms, count(*) FILTER (WHERE duration_ms <= 300) AS satisfied_count
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
