-- class: light
-- weight: 5
WITH views AS (
  SELECT visitor_id, url_path, created_at FROM page_events
  WHERE tenant_id = '${tenant_id}' AND created_at >= TIMESTAMP '${start_time}' AND created_at < TIMESTAMP '${end_time}' AND url_path IN ('/', '/pricing', '/signup')),
step1 AS (SELECT DISTINCT visitor_id, created_at FROM views WHERE url_path = '/'),
step2 AS (
  SELECT DISTINCT v.visitor_id, v.created_at FROM step1 s JOIN views v ON v.visitor_id = s.visitor_id
  WHERE v.url_path = '/pricing' AND v.created_at BETWEEN s.created_at AND s.created_at + INTERVAL '1 hour'),
step3 AS (
  SELECT DISTINCT v.visitor_id, v.created_at FROM step2 s JOIN views v ON v.visitor_id = s.visitor_id
  WHERE v.url_path = '/signup' AND v.created_at BETWEEN s.created_at AND s.created_at + INTERVAL '1 hour')
SELECT 1 AS step, count(DISTINCT visitor_id) AS visitor_count FROM step1
UNION ALL SELECT 2, count(DISTINCT visitor_id) FROM step2
UNION ALL SELECT 3, count(DISTINCT visitor_id) FROM step3
ORDER BY 1
