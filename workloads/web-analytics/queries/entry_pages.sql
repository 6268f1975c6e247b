-- class: light
-- weight: 8
SELECT url_path, count(*) AS visit_count
FROM (SELECT DISTINCT ON (visit_id) visit_id, url_path
      FROM page_events
      WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}'
      ORDER BY visit_id, created_at) AS entries
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
