-- class: light
-- weight: 1
SELECT max(amount / total), max(running) FROM (SELECT amount, sum(amount) OVER (PARTITION BY owner_id) + 1 AS total, sum(quantity) OVER (ORDER BY id) AS running
FROM samples) shares
