-- The dashboard's data and queries, for the ten largest tenants with Zipf traffic, over 7, 30 and 90 days.
-- Each window ends at a random minute of the last six hours.
WITH draws AS (
  SELECT i,
         (hash(xor(hash(i), hash(${seed} * 1000 + 101))) >> 11) / 9007199254740992.0 AS tenant_draw,
         [7, 7, 7, 30, 30, 30, 30, 30, 90, 90][1 + CAST(hash(xor(hash(i), hash(${seed} * 1000 + 102))) % 10 AS INTEGER)] AS day_count,
         TIMESTAMP '2026-04-06' - to_minutes(CAST(hash(xor(hash(i), hash(${seed} * 1000 + 103))) % 360 AS BIGINT)) AS end_time
  FROM range(20000) t(i)),
ranked AS (SELECT tenant_id, row_number() OVER (ORDER BY count(*) DESC, tenant_id) AS tenant_rank FROM events GROUP BY tenant_id)
SELECT tenant_id,
       strftime(end_time - to_days(day_count), '%Y-%m-%d %H:%M:%S') AS start_time,
       strftime(end_time, '%Y-%m-%d %H:%M:%S') AS end_time,
       strftime(end_time - to_days(60), '%Y-%m-%d %H:%M:%S') AS heavy_start_time,
       ['desktop', 'mobile', 'tablet'][1 + i % 3] AS device,
       printf('%02x', i * 7 % 256) AS search_text
FROM draws JOIN ranked ON tenant_rank = floor(pow(11, tenant_draw))
ORDER BY i
