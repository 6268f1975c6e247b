-- class: light
-- weight: 12
SELECT t.department, t.team_name, h.zone_name, count(*) AS span_count, count(*) FILTER (WHERE s.duration_ms > v.objective_ms) AS late_count
FROM spans s
JOIN services v ON v.tenant_id = s.tenant_id AND v.service_id = s.service_id
JOIN teams t ON t.tenant_id = v.tenant_id AND t.team_id = v.team_id
JOIN hosts h ON h.tenant_id = s.tenant_id AND h.host_name = s.host_name
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
GROUP BY 1, 2, 3 ORDER BY late_count DESC, 1, 2, 3 LIMIT 30
