-- class: light
-- weight: 1
SELECT sum(amount * (1 - category * 0.01) + amount), sum(round(amount * 1.0825, 2))
FROM samples
