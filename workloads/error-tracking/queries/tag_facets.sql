-- class: light
-- weight: 12
SELECT split_part(tag, ':', 1) AS tag_key, split_part(tag, ':', 2) AS tag_value, count(*) AS event_count
FROM errors, unnest(tags) AS t (tag)
WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}' AND project_id = 2
GROUP BY 1, 2 ORDER BY 1, 3 DESC, 2
