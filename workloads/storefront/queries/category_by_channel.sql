-- class: light
-- weight: 7
SELECT p.category, s.channel, sum(l.quantity * l.unit_price) AS revenue
FROM sales s
JOIN sale_lines l ON l.tenant_id = s.tenant_id AND l.order_id = s.order_id
JOIN products p ON p.tenant_id = l.tenant_id AND p.sku = l.sku
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' AND s.status NOT IN ('canceled', 'refunded')
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 40
