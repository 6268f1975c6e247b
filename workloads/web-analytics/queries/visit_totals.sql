-- class: light
-- weight: 16
SELECT sum(view_count) AS view_count, count(DISTINCT visitor_id) AS visitor_count, count(*) AS visit_count,
       sum(CASE WHEN view_count = 1 THEN 1 ELSE 0 END) AS bounce_count,
       CAST(sum(floor(extract(epoch FROM last_time - first_time))) AS bigint) AS total_seconds
FROM (SELECT visitor_id, visit_id, count(*) AS view_count, min(created_at) AS first_time, max(created_at) AS last_time
      FROM page_events
      WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND event_name IS NULL
      GROUP BY 1, 2) AS visits
