-- class: light
-- weight: 1
SELECT count(*), sum(n) FROM generate_series(1, (SELECT count(*)
FROM samples)) series (n)
