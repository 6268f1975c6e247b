-- class: light
-- weight: 1
SELECT band, count(*)
FROM samples JOIN bands ON quantity >= lower_quantity AND quantity < upper_quantity GROUP BY 1 ORDER BY 1
