-- class: heavy
-- weight: 1
SELECT tag, count(*) AS event_count, count(DISTINCT issue_id) AS issue_count
FROM errors, unnest(tags) AS t (tag) GROUP BY 1 ORDER BY 1
