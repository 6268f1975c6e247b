-- class: light
-- weight: 1
SELECT sum(sqrt(score) + ln(score) + power(score, 0.3) + sin(score))
FROM samples
