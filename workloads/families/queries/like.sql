-- class: light
-- weight: 1
SELECT count(*) FILTER (WHERE url LIKE '%ABC%'), count(*) FILTER (WHERE url LIKE 'https://www.Site1%ref=_'), count(*) FILTER (WHERE url ILIKE '%site12%')
FROM samples
