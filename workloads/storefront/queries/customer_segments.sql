-- class: light
-- weight: 4
WITH totals AS (
  SELECT s.customer_id, max(s.ordered_at) AS last_time, count(*) AS order_count, sum(s.total_amount) AS amount
  FROM sales s WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' GROUP BY 1),
scores AS (
  SELECT amount, ntile(5) OVER (ORDER BY last_time, customer_id) AS recency_score, ntile(5) OVER (ORDER BY amount, customer_id) AS amount_score FROM totals)
SELECT recency_score, amount_score, count(*) AS customer_count, sum(amount) AS amount FROM scores GROUP BY 1, 2 ORDER BY 1, 2
