-- class: light
-- weight: 1
SELECT sum(length('é' || url)), max(upper('é' || url)), max(reverse('é' || digits)), max(translate(digits, '012', 'äöü'))
FROM samples
