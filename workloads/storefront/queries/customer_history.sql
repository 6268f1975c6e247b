-- class: light
-- weight: 6
SELECT s.order_id, s.ordered_at, s.total_amount, sum(s.total_amount) OVER (ORDER BY s.ordered_at, s.order_id) AS lifetime_amount
FROM sales s
WHERE s.tenant_id = ${tenant_id} AND s.customer_id = ${customer_id}
ORDER BY s.ordered_at DESC, s.order_id LIMIT 50
