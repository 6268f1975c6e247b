-- class: light
-- weight: 10
SELECT CAST(properties AS json) ->> 'model' AS model, sum(quantity) AS total_quantity,
       count(DISTINCT CAST(properties AS json) ->> 'api_key') AS key_count
FROM usage_events
WHERE tenant_id = ${tenant_id} AND event_time >= TIMESTAMP '${start_time}' AND event_time < TIMESTAMP '${end_time}'
  AND meter_code = 'meter_1' AND (CAST(properties AS json) ->> 'region') = 'us'
GROUP BY 1 ORDER BY 2 DESC, 1
