-- class: light
-- weight: 6
SELECT user_email, count(*) AS event_count, string_agg(DISTINCT release_name, ', ' ORDER BY release_name) AS release_names
FROM errors
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}' AND severity = 'fatal' AND user_email IS NOT NULL
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
