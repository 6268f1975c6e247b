-- class: heavy
-- weight: 1
SELECT date_trunc('hour', e.event_time) + h.hour_offset * INTERVAL '1 hour' AS window_end, count(DISTINCT e.user_id) AS user_count
FROM events e CROSS JOIN generate_series(1, 24) AS h(hour_offset)
WHERE e.tenant_id = ${tenant_id}
  AND e.event_time >= TIMESTAMP '${heavy_start_time}' AND e.event_time < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY user_count DESC, window_end LIMIT 100
