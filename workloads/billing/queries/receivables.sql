-- class: light
-- weight: 12
SELECT c.currency, CASE WHEN i.issue_date >= TIMESTAMP '${end_time}' - INTERVAL '30 days' THEN 'current'
                        WHEN i.issue_date >= TIMESTAMP '${end_time}' - INTERVAL '90 days' THEN 'late' ELSE 'very late' END AS age_class,
       count(*) AS invoice_count, sum(i.total_amount) AS open_amount
FROM invoices i JOIN customers c ON c.tenant_id = i.tenant_id AND c.customer_id = i.customer_id
WHERE i.tenant_id = ${tenant_id} AND i.status = 'open'
GROUP BY 1, 2 ORDER BY 1, 2
