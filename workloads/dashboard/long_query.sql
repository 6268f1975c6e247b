SELECT e.device, count(*) AS match_count, sum(g.step) AS step_sum
FROM events e, generate_series(1, ${step_count}) AS g (step)
WHERE (e.duration_ms * g.step + g.step) % 97 = 1
GROUP BY e.device ORDER BY e.device
