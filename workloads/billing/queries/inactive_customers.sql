-- class: light
-- weight: 9
SELECT c.customer_name, c.plan_code,
       (SELECT max(i.issue_date) FROM invoices i WHERE i.tenant_id = c.tenant_id AND i.customer_id = c.customer_id) AS last_invoice_date
FROM customers c
WHERE c.tenant_id = ${tenant_id} AND NOT EXISTS (
  SELECT 1 FROM usage_events u
  WHERE u.tenant_id = ${tenant_id} AND u.event_time >= TIMESTAMP '${start_time}' AND u.event_time < TIMESTAMP '${end_time}'
    AND u.customer_id = c.customer_id AND u.meter_code = 'meter_3')
ORDER BY 1 LIMIT 50
