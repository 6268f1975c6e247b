-- class: heavy
-- weight: 1
SELECT date_trunc('hour', e.event_time) + h.hour_offset * INTERVAL '1 hour' AS window_end, e.device,
       count(*) AS event_count, sum(e.duration_ms) AS total_duration_ms
FROM events e CROSS JOIN generate_series(1, 672) AS h(hour_offset)
WHERE e.event_time >= TIMESTAMP '${heavy_start_time}' AND e.event_time < TIMESTAMP '${end_time}'
GROUP BY 1, 2 ORDER BY event_count DESC, window_end, e.device LIMIT 100
