-- class: light
-- weight: 1
SELECT sum(number) FROM (SELECT unnest(numbers) AS number
FROM samples) elements
