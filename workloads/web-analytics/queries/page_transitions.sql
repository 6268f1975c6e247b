-- class: light
-- weight: 4
SELECT url_path, next_path, count(*) AS transition_count
FROM (SELECT url_path, lead(url_path) OVER (PARTITION BY visit_id ORDER BY created_at) AS next_path
      FROM page_events
      WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND event_name IS NULL) AS steps
WHERE next_path IS NOT NULL
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30
