-- One small file for each day. `run` links each of them into the directory of every tenant.
COPY (
  SELECT day, TIMESTAMP '2026-01-01' + to_days(day::INTEGER) + to_minutes(minute) AS event_time,
    hash(day, minute, ${seed}) % 50 AS page
  FROM range(${row_count} // 100) AS days (day), range(100) AS minutes (minute)
) TO '${output_directory}/days' (FORMAT parquet, PARTITION_BY day);
