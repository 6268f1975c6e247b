-- The result of long_query.sql, from remainders, in a time that hardly depends on step_count.
WITH durations AS (SELECT device, duration_ms % 97 AS remainder, count(*) AS event_count FROM events GROUP BY ALL),
steps AS (
  SELECT step % 97 AS remainder, count(*) AS step_count, sum(step) AS step_sum
  FROM generate_series(1, ${step_count}) AS g (step) GROUP BY ALL)
SELECT d.device, sum(d.event_count * s.step_count), sum(d.event_count * s.step_sum)
FROM durations d, steps s
WHERE (d.remainder * s.remainder + s.remainder) % 97 = 1
GROUP BY d.device ORDER BY d.device
