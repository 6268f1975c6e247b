-- class: light
-- weight: 1
SELECT max(md5(url))
FROM samples
