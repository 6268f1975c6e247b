-- class: light
-- weight: 12
SELECT CAST(extract(isodow FROM a.created_at) AS integer) AS weekday, CAST(extract(hour FROM a.created_at) AS integer) AS hour_of_day,
       count(*) AS activity_count, count(DISTINCT a.ticket_id) AS ticket_count
FROM activities a
WHERE a.tenant_id = ${tenant_id} AND a.created_at >= TIMESTAMP '${start_time}' AND a.created_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
