-- class: heavy
-- weight: 1
SELECT count(*) FROM campaigns a, campaigns b, tenants t WHERE (a.campaign_id::bigint * b.campaign_id + t.tenant_id) % 1009 = 0
