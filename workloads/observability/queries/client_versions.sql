-- class: light
-- weight: 10
SELECT CAST(s.attributes AS json) -> 'client' ->> 'name' AS client_name, count(*) AS span_count,
       sum(CAST(CAST(s.attributes AS json) ->> 'response_bytes' AS bigint)) AS response_bytes
FROM spans s
WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY span_count DESC, client_name
