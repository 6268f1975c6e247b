-- class: light
-- weight: 5
WITH first_orders AS (
  SELECT customer_id, date_trunc('month', min(ordered_at)) AS cohort_month FROM sales WHERE tenant_id = ${tenant_id} GROUP BY 1)
SELECT f.cohort_month, date_trunc('month', s.ordered_at) AS order_month, count(DISTINCT s.customer_id) AS customer_count, sum(s.total_amount) AS amount
FROM sales s JOIN first_orders f ON f.customer_id = s.customer_id
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
