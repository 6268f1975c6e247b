-- class: light
-- weight: 1
SELECT category, label, sum(amount)
FROM samples GROUP BY CUBE (category, label) ORDER BY 1, 2
