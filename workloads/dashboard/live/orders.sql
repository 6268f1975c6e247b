-- One order for 20 events, in one file every 10 seconds.
SELECT *, CAST(order_time AS DATE) AS arrival_day FROM (
  SELECT tenant_id_of(r) AS tenant_id, i AS order_id,
         user_id_of(r, CAST(floor(pow(uniform(i, 21), 3) * user_count_of(r)) AS BIGINT)) AS user_id,
         TIMESTAMP '${start_time}' + to_seconds(n // ${rows_per_second}) AS order_time,
         CAST((99 + zipf(i, 23, 200000)) * 0.01 AS DECIMAL(12, 2)) AS amount,
         ['paid', 'pending', 'refunded', 'failed'][zipf(i, 24, 4)] AS status,
         CASE WHEN uniform(i, 25) < 0.6 THEN CAST(r * 100 + zipf(i, 26, 40) AS INTEGER) END AS campaign_id,
         n // ${rows_per_second} // 10 * 10 + 9 AS arrival_second
  FROM (SELECT n, ${row_count} + n AS i, zipf(${row_count} + n, 20, 3000) AS r
        FROM range(${first_second}::BIGINT * ${rows_per_second}, ${end_second}::BIGINT * ${rows_per_second}, 20) t(n)))
