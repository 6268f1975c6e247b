-- class: heavy
-- weight: 1
SELECT count(*) AS group_count, sum(length(label)) AS character_count, sum(duration_ms) AS duration_ms
FROM (SELECT repeat(md5(event_id::text), 3) AS label, max(duration_ms) AS duration_ms FROM events GROUP BY 1) AS grouped
