-- class: light
-- weight: 1
SELECT count(*) FROM ${table_name} WHERE tenant_id = 1 AND CAST(payload->>'seats' AS integer) >= 400
