-- class: light
-- weight: 1
SELECT sum(category * band)
FROM samples CROSS JOIN (SELECT band FROM bands WHERE band < 10) factors
