-- class: light
-- weight: 7
SELECT date_trunc('week', s.ordered_at) AS week_start, count(*) AS order_count,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch FROM s.shipped_at - s.ordered_at) / 3600) AS median_hours,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM s.shipped_at - s.ordered_at) / 3600) AS p90_hours,
       count(*) FILTER (WHERE s.shipped_at > s.ordered_at + INTERVAL '2 days') AS late_count
FROM sales s
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' AND s.shipped_at IS NOT NULL
GROUP BY 1 ORDER BY 1
