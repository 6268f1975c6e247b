-- class: light
-- weight: 1
SELECT max(frequent), max(latest) FROM (SELECT mode() WITHIN GROUP (ORDER BY quantity / 5000 * quantity / 9000) AS frequent, (array_agg(id ORDER BY event_time DESC, id))[1] AS latest
FROM samples GROUP BY category) groups
