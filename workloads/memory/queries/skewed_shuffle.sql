-- class: heavy
-- weight: 1
SELECT count(*) AS event_count, sum(position * duration_ms) AS weighted_sum, sum(key_count) AS key_count
FROM (
  SELECT duration_ms, row_number() OVER (PARTITION BY skewed_key ORDER BY event_id) AS position, count(*) OVER (PARTITION BY skewed_key) AS key_count
  FROM (SELECT event_id, duration_ms, CASE WHEN event_id % 10 = 0 THEN user_id ELSE 0 END AS skewed_key FROM events WHERE event_id < ${tenth_count}) AS skewed
) AS numbered
