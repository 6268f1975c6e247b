-- class: light
-- weight: 2
SELECT a.sku AS first_sku, b.sku AS second_sku, count(*) AS pair_count
FROM sale_lines a JOIN sale_lines b ON b.tenant_id = a.tenant_id AND b.order_id = a.order_id AND a.sku < b.sku
WHERE a.tenant_id = ${tenant_id} AND a.ordered_at >= TIMESTAMP '${start_time}' AND a.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20
