-- class: light
-- weight: 12
SELECT p.sku, p.title, sum(l.quantity) AS unit_count, sum(l.quantity * l.unit_price * (1 - coalesce(l.discount_rate, 0))) AS revenue,
       sum(l.quantity * (l.unit_price - p.unit_cost)) AS margin, count(DISTINCT l.order_id) AS order_count
FROM sale_lines l JOIN products p ON p.tenant_id = l.tenant_id AND p.sku = l.sku
WHERE l.tenant_id = ${tenant_id} AND l.ordered_at >= TIMESTAMP '${start_time}' AND l.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY revenue DESC, 1 LIMIT 25
