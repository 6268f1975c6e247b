-- class: light
-- weight: 18
SELECT date_trunc('day', event_time) AS day_start, meter_code, sum(quantity) AS total_quantity, max(quantity) AS max_quantity
FROM usage_events
WHERE tenant_id = ${tenant_id} AND event_time >= TIMESTAMP '${start_time}' AND event_time < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY 1, 2
