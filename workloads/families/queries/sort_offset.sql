-- class: light
-- weight: 1
SELECT id, url
FROM samples ORDER BY quantity DESC NULLS LAST, url, id LIMIT 10 OFFSET 5000
