-- class: light
-- weight: 8
SELECT v.service_name, ranked.span_id, ranked.duration_ms
FROM (SELECT s.tenant_id, s.service_id, s.span_id, s.duration_ms,
             row_number() OVER (PARTITION BY s.service_id ORDER BY s.duration_ms DESC, s.span_id) AS duration_rank
      FROM spans s
      WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}') ranked
JOIN services v ON v.tenant_id = ranked.tenant_id AND v.service_id = ranked.service_id
WHERE ranked.duration_rank <= 3
ORDER BY v.service_name, ranked.duration_rank
