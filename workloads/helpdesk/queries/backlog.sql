-- class: light
-- weight: 8
SELECT d.day_start, count(t.ticket_id) AS open_count
FROM generate_series(TIMESTAMP '${start_time}', TIMESTAMP '${end_time}', INTERVAL '1 day') AS d (day_start)
LEFT JOIN tickets t ON t.tenant_id = ${tenant_id} AND t.opened_at <= d.day_start AND (t.solved_at IS NULL OR t.solved_at > d.day_start)
GROUP BY 1 ORDER BY 1
