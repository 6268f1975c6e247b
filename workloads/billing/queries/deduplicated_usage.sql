-- class: light
-- weight: 8
SELECT meter_code, count(*) AS event_count, sum(quantity) AS total_quantity
FROM (SELECT meter_code, quantity, row_number() OVER (PARTITION BY transaction_id ORDER BY event_time DESC) AS version
      FROM usage_events
      WHERE tenant_id = ${tenant_id} AND event_time >= TIMESTAMP '${start_time}' AND event_time < TIMESTAMP '${end_time}') AS versions
WHERE version = 1
GROUP BY 1 ORDER BY 1
