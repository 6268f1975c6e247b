-- class: light
-- weight: 6
SELECT split_part(split_part(s.landing_url, 'utm_source=', 2), '&', 1) AS source_name, upper(coalesce(s.discount_code, 'none')) AS discount_code,
       count(*) AS order_count, sum(s.total_amount) AS amount
FROM sales s
WHERE s.tenant_id = ${tenant_id} AND s.ordered_at >= TIMESTAMP '${start_time}' AND s.ordered_at < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 20
