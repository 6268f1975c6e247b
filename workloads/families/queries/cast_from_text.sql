-- class: light
-- weight: 1
SELECT sum(CAST(digits AS bigint)), sum(CAST(digits AS decimal(12, 2))), sum(CAST(digits AS double precision))
FROM samples
