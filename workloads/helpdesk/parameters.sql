-- Traffic is as skewed as the data.
WITH draws AS (
  SELECT i,
         (hash(xor(hash(i), hash(${seed} * 1000 + 101))) >> 11) / 9007199254740992.0 AS tenant_draw,
         [1, 7, 7, 30, 30, 30, 30, 90][1 + CAST(hash(xor(hash(i), hash(${seed} * 1000 + 102))) % 8 AS INTEGER)] AS day_count,
         TIMESTAMP '2026-06-30' - to_hours(CAST(hash(xor(hash(i), hash(${seed} * 1000 + 103))) % 1920 AS BIGINT)) AS end_time
  FROM range(20000) t(i)),
ranked AS (SELECT tenant_id, row_number() OVER (ORDER BY count(*) DESC, tenant_id) AS tenant_rank, max(ticket_id) AS ticket_id FROM tickets GROUP BY tenant_id)
SELECT tenant_id, ticket_id, ['refund', 'webhook', 'order 12'][1 + i % 3] AS search_text,
       strftime(end_time - to_days(day_count), '%Y-%m-%d %H:%M:%S') AS start_time,
       strftime(end_time, '%Y-%m-%d %H:%M:%S') AS end_time
FROM draws JOIN ranked ON tenant_rank = floor(pow((SELECT count(*) + 1 FROM ranked), tenant_draw))
ORDER BY i
