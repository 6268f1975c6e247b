-- class: light
-- weight: 1
SELECT max(labels) FROM (SELECT string_agg(label, ',' ORDER BY id) AS labels
FROM samples GROUP BY owner_id) lists
