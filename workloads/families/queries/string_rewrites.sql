-- class: light
-- weight: 1
SELECT max(lower(url)), max(replace(url, 'page', 'p')), max(trim(url)), max(label || ':' || digits), max(lpad(digits, 12, '0'))
FROM samples
