-- class: light
-- weight: 5
SELECT extract(isodow FROM s.ordered_at) AS weekday, extract(hour FROM s.ordered_at) AS hour_of_day, count(*) AS order_count, sum(s.total_amount) AS amount
FROM sales s
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
