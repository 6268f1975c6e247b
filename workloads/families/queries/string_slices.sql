-- class: light
-- weight: 1
SELECT sum(length(substring(url, 13, 8))), max(left(url, 20)), max(split_part(url, '/', 3)), sum(strpos(url, 'ref'))
FROM samples
