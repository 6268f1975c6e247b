-- class: light
-- weight: 1
SELECT region, count(*), sum(amount)
FROM samples s FULL JOIN owners o USING (owner_id) GROUP BY 1 ORDER BY 1
