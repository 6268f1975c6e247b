-- class: light
-- weight: 14
SELECT u.event_time, u.transaction_id, c.customer_name, u.meter_code, u.quantity, u.properties
FROM usage_events u LEFT JOIN customers c ON c.tenant_id = u.tenant_id AND c.customer_id = u.customer_id
WHERE u.tenant_id = ${tenant_id} AND u.event_time >= TIMESTAMP '${start_time}' AND u.event_time < TIMESTAMP '${end_time}'
ORDER BY u.event_time DESC, u.transaction_id LIMIT 50
