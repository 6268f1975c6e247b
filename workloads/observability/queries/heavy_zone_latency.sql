-- class: heavy
-- weight: 1
SELECT h.zone_name, CAST(s.attributes AS json) ->> 'cache' AS cache_state, percentile_cont(0.99) WITHIN GROUP (ORDER BY s.duration_ms) AS p99_ms
FROM spans s JOIN hosts h ON h.tenant_id = s.tenant_id AND h.host_name = s.host_name
WHERE s.start_time < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
