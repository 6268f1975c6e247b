-- class: light
-- weight: 1
WITH totals AS (SELECT owner_id, sum(amount) AS total FROM samples GROUP BY 1)
SELECT count(*), (SELECT max(total) FROM totals) FROM totals a JOIN totals b ON b.owner_id = a.owner_id + 1 WHERE a.total > b.total
