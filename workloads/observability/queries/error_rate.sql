-- class: light
-- weight: 16
SELECT bucket, error_count, span_count,
       sum(error_count) OVER (ORDER BY bucket ROWS BETWEEN 5 PRECEDING AND CURRENT ROW) AS recent_error_count,
       span_count - lag(span_count) OVER (ORDER BY bucket) AS span_count_change
FROM (SELECT date_trunc('hour', s.start_time) AS bucket, sum(CASE WHEN s.status_code >= 500 THEN 1 ELSE 0 END) AS error_count, count(*) AS span_count
      FROM spans s
      WHERE s.tenant_id = '${tenant_id}' AND s.start_time >= TIMESTAMP '${start_time}' AND s.start_time < TIMESTAMP '${end_time}'
      GROUP BY 1) hourly
ORDER BY bucket
