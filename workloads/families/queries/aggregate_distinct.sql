-- class: light
-- weight: 1
SELECT category, count(DISTINCT owner_id), count(DISTINCT label), sum(amount) FILTER (WHERE quantity > 10)
FROM samples GROUP BY 1 ORDER BY 1
