-- class: heavy
-- weight: 1
SELECT tenant_id, issue_id, event_count, user_count
FROM (SELECT tenant_id, issue_id, count(*) AS event_count, count(DISTINCT user_email) AS user_count,
             row_number() OVER (PARTITION BY tenant_id ORDER BY count(*) DESC, issue_id) AS issue_rank
      FROM errors GROUP BY 1, 2) AS ranked
WHERE issue_rank <= 3 ORDER BY 1, 2
