-- class: light
-- weight: 1
SELECT count(*), sum(b.category)
FROM samples a JOIN samples b ON a.digits = b.digits AND a.quantity IS NOT DISTINCT FROM b.quantity
