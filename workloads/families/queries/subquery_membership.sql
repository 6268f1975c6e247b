-- class: light
-- weight: 1
SELECT count(*)
FROM samples s WHERE owner_id NOT IN (SELECT owner_id FROM owners WHERE category < 50) AND EXISTS (SELECT 1 FROM bands b WHERE b.band = s.category)
