-- class: light
-- weight: 10
WITH months AS (
  SELECT customer_id, CAST(date_trunc('month', issue_date) AS date) AS month_start, sum(total_amount) AS revenue
  FROM invoices WHERE tenant_id = ${tenant_id} AND status <> 'void' AND issue_date < TIMESTAMP '${end_time}'
  GROUP BY 1, 2)
SELECT month_start, sum(revenue) AS revenue, sum(revenue) FILTER (WHERE previous IS NULL) AS new_revenue,
       sum(revenue - previous) FILTER (WHERE revenue > previous) AS expansion, sum(previous - revenue) FILTER (WHERE revenue < previous) AS contraction
FROM (SELECT *, lag(revenue) OVER (PARTITION BY customer_id ORDER BY month_start) AS previous FROM months) AS changes
GROUP BY 1 ORDER BY 1
