-- class: light
-- weight: 1
SELECT country AS country_name, count(*) FROM ${table_name} WHERE tenant_id = 1 GROUP BY 1 ORDER BY 1
