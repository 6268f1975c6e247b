-- Traffic is as skewed as the data.
WITH draws AS (
  SELECT i,
         (hash(xor(hash(i), hash(${seed} * 1000 + 101))) >> 11) / 9007199254740992.0 AS tenant_draw,
         [7, 30, 30, 30, 90, 90, 180, 365][1 + CAST(hash(xor(hash(i), hash(${seed} * 1000 + 102))) % 8 AS INTEGER)] AS day_count,
         TIMESTAMP '2027-01-01' - to_days(CAST(hash(xor(hash(i), hash(${seed} * 1000 + 103))) % 60 AS INTEGER)) AS end_time
  FROM range(20000) t(i)),
ranked AS (
  SELECT tenant_id, row_number() OVER (ORDER BY count(*) DESC, tenant_id) AS tenant_rank,
         min(order_id, 50) AS order_ids, min_by(customer_id, order_id, 50) AS customer_ids
  FROM sales GROUP BY tenant_id)
SELECT tenant_id, order_ids[1 + i % len(order_ids)] AS order_id, customer_ids[1 + i % len(customer_ids)] AS customer_id,
       strftime(end_time - to_days(day_count), '%Y-%m-%d %H:%M:%S') AS start_time,
       strftime(end_time, '%Y-%m-%d %H:%M:%S') AS end_time
FROM draws JOIN ranked ON tenant_rank = floor(pow((SELECT count(*) + 1 FROM ranked), tenant_draw))
ORDER BY i
