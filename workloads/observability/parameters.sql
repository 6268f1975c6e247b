-- Traffic is as skewed as the data.
WITH draws AS (
  SELECT i,
         (hash(xor(hash(i), hash(${seed} * 1000 + 101))) >> 11) / 9007199254740992.0 AS tenant_draw,
         [1, 6, 6, 24, 24, 24, 72, 168][1 + CAST(hash(xor(hash(i), hash(${seed} * 1000 + 102))) % 8 AS INTEGER)] AS hour_count,
         TIMESTAMP '2026-03-30' - to_minutes(CAST(hash(xor(hash(i), hash(${seed} * 1000 + 103))) % (20 * 1440) AS BIGINT)) AS end_time
  FROM range(20000) t(i)),
ranked AS (SELECT tenant_id, row_number() OVER (ORDER BY count(*) DESC, tenant_id) AS tenant_rank FROM spans GROUP BY tenant_id)
SELECT tenant_id,
       strftime(end_time - to_hours(hour_count), '%Y-%m-%d %H:%M:%S') AS start_time,
       strftime(end_time, '%Y-%m-%d %H:%M:%S') AS end_time,
       ['timeout', 'reset by peer', 'backend-42 '][1 + i % 3] AS search_text
FROM draws JOIN ranked ON tenant_rank = floor(pow((SELECT count(*) + 1 FROM ranked), tenant_draw))
ORDER BY i
