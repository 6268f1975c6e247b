-- class: light
-- weight: 1
SELECT category, stddev(score), variance(quantity), corr(score, id), bool_or(quantity > 9990)
FROM samples GROUP BY 1 ORDER BY 1
