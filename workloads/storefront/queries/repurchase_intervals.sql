-- class: light
-- weight: 4
SELECT CASE WHEN gap_days < 7 THEN 'week' WHEN gap_days < 30 THEN 'month' ELSE 'later' END AS gap_class, count(*) AS order_count, avg(gap_days) AS mean_days
FROM (
  SELECT extract(epoch FROM s.ordered_at - lag(s.ordered_at) OVER (PARTITION BY s.customer_id ORDER BY s.ordered_at)) / 86400 AS gap_days
  FROM sales s WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}') gaps
WHERE gap_days IS NOT NULL
GROUP BY 1 ORDER BY 1
