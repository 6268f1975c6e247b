-- class: light
-- weight: 8
SELECT c.customer_id, c.email, c.country, count(*) AS order_count, sum(s.total_amount) AS amount, max(s.ordered_at) AS last_time
FROM sales s JOIN customers c ON c.tenant_id = s.tenant_id AND c.customer_id = s.customer_id
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2, 3 ORDER BY amount DESC, 1 LIMIT 50
