-- class: light
-- weight: 14
SELECT date_trunc('day', s.ordered_at) AS day_start, count(*) AS order_count, sum(s.total_amount - s.shipping_amount) AS net_amount,
       round(avg(s.total_amount), 2) AS mean_amount, sum(CASE WHEN s.status = 'refunded' THEN s.total_amount ELSE 0 END) AS refunded_amount
FROM sales s
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}' AND s.status <> 'canceled'
GROUP BY 1 ORDER BY 1
