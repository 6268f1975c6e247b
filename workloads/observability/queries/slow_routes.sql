-- class: light
-- weight: 12
SELECT s.route_name, count(*) AS span_count, percentile_disc(0.95) WITHIN GROUP (ORDER BY s.duration_ms) AS p95_ms, stddev_samp(s.duration_ms) AS deviation_ms
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
GROUP BY s.route_name HAVING count(*) >= 5 ORDER BY p95_ms DESC, s.route_name LIMIT 20
