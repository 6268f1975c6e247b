-- class: heavy
-- weight: 1
SELECT * FROM events
