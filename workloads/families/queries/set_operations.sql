-- class: light
-- weight: 1
SELECT count(*) FROM (SELECT owner_id, category
FROM samples EXCEPT SELECT owner_id, category FROM owners UNION SELECT quantity, category FROM samples) pairs
