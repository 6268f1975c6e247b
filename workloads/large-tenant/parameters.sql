-- The dashboard's data and queries, for only the largest tenant and 60 to 90 days.
WITH draws AS (
  SELECT i,
         60 + CAST(hash(xor(hash(i), hash(${seed} * 1000 + 102))) % 31 AS INTEGER) AS day_count,
         TIMESTAMP '2026-04-06' - to_minutes(CAST(hash(xor(hash(i), hash(${seed} * 1000 + 103))) % 1440 AS BIGINT)) AS end_time
  FROM range(2000) t(i))
SELECT (SELECT tenant_id FROM events GROUP BY tenant_id ORDER BY count(*) DESC, tenant_id LIMIT 1) AS tenant_id,
       strftime(end_time - to_days(day_count), '%Y-%m-%d %H:%M:%S') AS start_time,
       strftime(end_time, '%Y-%m-%d %H:%M:%S') AS end_time,
       strftime(end_time - to_days(60), '%Y-%m-%d %H:%M:%S') AS heavy_start_time,
       ['desktop', 'mobile', 'tablet'][1 + i % 3] AS device,
       printf('%02x', i * 7 % 256) AS search_text
FROM draws
ORDER BY i
