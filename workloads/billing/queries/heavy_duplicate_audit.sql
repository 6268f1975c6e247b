-- class: heavy
-- weight: 1
SELECT tenant_id, count(*) AS duplicate_count
FROM (SELECT tenant_id, transaction_id FROM usage_events GROUP BY 1, 2 HAVING count(*) > 1) AS duplicates
GROUP BY 1 ORDER BY 1
