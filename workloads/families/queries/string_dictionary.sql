-- class: light
-- weight: 1
SELECT upper(label) || '!', count(*)
FROM samples WHERE label LIKE '%1%' GROUP BY 1 ORDER BY 1
