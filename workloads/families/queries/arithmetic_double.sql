-- class: light
-- weight: 1
SELECT sum(score * 1.5 + score / 3 - floor(score)), max(round(score, 2))
FROM samples
