-- class: light
-- weight: 16
SELECT date_trunc('hour', s.start_time) AS bucket,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY s.duration_ms) AS p50_ms,
       percentile_cont(0.99) WITHIN GROUP (ORDER BY s.duration_ms) AS p99_ms
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 1
