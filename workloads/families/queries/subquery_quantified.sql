-- class: light
-- weight: 1
SELECT count(*)
FROM samples WHERE quantity > ALL (SELECT lower_quantity FROM bands WHERE band < 50) AND (category, owner_id) > (10, 500) AND category = ANY (SELECT band * 2 FROM bands)
