-- class: light
-- weight: 1
SELECT count(DISTINCT (owner_id, category)), count(DISTINCT (label, quantity))
FROM samples
