-- class: light
-- weight: 10
SELECT s.order_id, s.ordered_at, s.status, l.sku, p.title, l.quantity, l.unit_price
FROM sales s
JOIN sale_lines l ON l.tenant_id = s.tenant_id AND l.order_id = s.order_id
JOIN products p ON p.tenant_id = l.tenant_id AND p.sku = l.sku
WHERE s.tenant_id = ${tenant_id} AND s.order_id = '${order_id}'
ORDER BY l.sku, l.quantity, l.unit_price
