-- class: light
-- weight: 14
SELECT c.customer_name, c.currency, round(sum(u.quantity * p.unit_price), 2) AS charge
FROM usage_events u
JOIN prices p ON p.tenant_id = u.tenant_id AND p.meter_code = u.meter_code AND u.event_time >= p.valid_from AND u.event_time < p.valid_until
JOIN customers c ON c.tenant_id = u.tenant_id AND c.customer_id = u.customer_id
WHERE u.tenant_id = ${tenant_id} AND u.event_time >= TIMESTAMP '${start_time}' AND u.event_time < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 25
