-- class: light
-- weight: 1
SELECT count(*)
FROM samples s WHERE score > (SELECT avg(score) FROM samples t WHERE t.owner_id = s.owner_id)
