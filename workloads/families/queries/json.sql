-- class: light
-- weight: 1
SELECT CAST(document AS json) ->> 'plan', sum(CAST(CAST(document AS json) -> 'user' ->> 'age' AS integer))
FROM samples GROUP BY 1 ORDER BY 1
