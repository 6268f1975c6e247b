-- class: light
-- weight: 8
SELECT issue_id, hour_start, event_count, earlier_count
FROM (SELECT *, sum(event_count) OVER (PARTITION BY issue_id ORDER BY hour_start ROWS BETWEEN 6 PRECEDING AND 1 PRECEDING) AS earlier_count
      FROM (SELECT issue_id, date_trunc('hour', received_at) AS hour_start, count(*) AS event_count FROM errors
            WHERE tenant_id = '${tenant_id}' AND received_at >= TIMESTAMP '${start_time}' AND received_at < TIMESTAMP '${end_time}'
            GROUP BY 1, 2) AS hours) AS trends
WHERE 2 * event_count > earlier_count
ORDER BY event_count DESC, 1, 2 LIMIT 20
