-- class: light
-- weight: 10
SELECT s.order_id, s.ordered_at, s.status, s.total_amount, c.email,
       (SELECT sum(l.quantity) FROM sale_lines l WHERE l.tenant_id = s.tenant_id AND l.order_id = s.order_id) AS unit_count
FROM sales s JOIN customers c ON c.tenant_id = s.tenant_id AND c.customer_id = s.customer_id
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' AND s.status IN ('paid', 'shipped')
ORDER BY s.ordered_at DESC, s.order_id LIMIT 25
