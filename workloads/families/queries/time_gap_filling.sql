-- class: light
-- weight: 1
SELECT count(*), sum(coalesce(row_count, 0))
FROM generate_series(TIMESTAMP '2026-01-01', TIMESTAMP '2027-01-01', INTERVAL '1 hour') hours (bucket)
LEFT JOIN (SELECT date_trunc('hour', event_time) AS bucket, count(*) AS row_count FROM samples GROUP BY 1) counts USING (bucket)
