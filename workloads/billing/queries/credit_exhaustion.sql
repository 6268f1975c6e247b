-- class: light
-- weight: 5
SELECT customer_id, min(event_time) AS exhaustion_time
FROM (SELECT customer_id, event_time, sum(quantity) OVER (PARTITION BY customer_id ORDER BY event_time) AS used_quantity
      FROM usage_events
      WHERE tenant_id = ${tenant_id} AND event_time >= TIMESTAMP '${start_time}' AND event_time < TIMESTAMP '${end_time}') AS balances
WHERE used_quantity > 20000
GROUP BY 1 ORDER BY 2, 1 LIMIT 50
