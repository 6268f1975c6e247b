-- class: heavy
-- weight: 1
SELECT tenant_id, count(*) AS line_count, sum(charge) AS total_charge
FROM (SELECT u.tenant_id, u.customer_id, u.meter_code, round(sum(u.quantity * p.unit_price), 2) AS charge
      FROM usage_events u
      JOIN prices p ON p.tenant_id = u.tenant_id AND p.meter_code = u.meter_code AND u.event_time >= p.valid_from AND u.event_time < p.valid_until
      GROUP BY 1, 2, 3) AS invoice_lines
GROUP BY 1 ORDER BY 1
