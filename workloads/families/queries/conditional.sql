-- class: light
-- weight: 1
SELECT sum(CASE WHEN category < 30 THEN quantity * 2 WHEN category < 60 THEN coalesce(quantity, 0) ELSE greatest(quantity, category) END), count(nullif(category, 7))
FROM samples
