-- class: light
-- weight: 10
SELECT split_part(lower(t.requester_email), '@', 2) AS domain_name, count(*) AS ticket_count, count(DISTINCT t.requester_email) AS requester_count,
       round(avg(t.rating), 2) AS mean_rating, max(t.subject) AS sample_subject
FROM tickets t
WHERE t.tenant_id = ${tenant_id} AND t.opened_at >= TIMESTAMP '${start_time}' AND t.opened_at < TIMESTAMP '${end_time}'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
