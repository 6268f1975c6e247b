-- class: light
-- weight: 1
SELECT category, percentile_cont(0.95) WITHIN GROUP (ORDER BY score), percentile_disc(0.5) WITHIN GROUP (ORDER BY quantity)
FROM samples GROUP BY 1 ORDER BY 1
