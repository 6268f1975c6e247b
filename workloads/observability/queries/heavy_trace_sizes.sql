-- class: heavy
-- weight: 1
SELECT service_count, count(*) AS trace_count, avg(total_ms) AS mean_total_ms
FROM (SELECT s.trace_id, count(DISTINCT s.service_id) AS service_count, sum(s.duration_ms) AS total_ms
      FROM spans s WHERE s.start_time < TIMESTAMP '${end_time}' GROUP BY s.trace_id) traces
GROUP BY service_count ORDER BY service_count
