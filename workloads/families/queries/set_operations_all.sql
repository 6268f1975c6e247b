-- class: light
-- weight: 1
SELECT count(*) FROM (SELECT owner_id
FROM samples INTERSECT ALL SELECT id / 3 FROM samples EXCEPT ALL SELECT owner_id FROM owners) remaining
