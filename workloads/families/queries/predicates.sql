-- class: light
-- weight: 1
SELECT count(*)
FROM samples WHERE category IN (1, 5, 9, 13, 17, 21, 25, 29, 33, 37) OR quantity BETWEEN 100 AND 900 AND score > 100 OR label = 'Label 7'
