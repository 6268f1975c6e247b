-- class: light
-- weight: 8
SELECT min(created_at) AS first_time, max(created_at) AS last_time, count(*) AS activity_count
FROM activities WHERE tenant_id = ${tenant_id}
