-- class: light
-- weight: 10
WITH current_period AS (
  SELECT s.channel, sum(s.total_amount) AS amount, count(DISTINCT s.customer_id) AS customer_count
  FROM sales s WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' GROUP BY 1),
previous_period AS (
  SELECT s.channel, sum(s.total_amount) AS amount FROM sales s
  WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' - INTERVAL '30 days' AND s.ordered_at < TIMESTAMP '${start_time}' GROUP BY 1)
SELECT c.channel, c.amount, c.customer_count, p.amount AS previous_amount, rank() OVER (ORDER BY c.amount DESC) AS amount_rank
FROM current_period c LEFT JOIN previous_period p ON p.channel = c.channel
ORDER BY 1
