-- class: heavy
-- weight: 1
SELECT v.browser, v.device, count(*) AS visit_count, count(*) FILTER (WHERE s.view_count = 1) AS bounce_count
FROM (SELECT visitor_id, visit_id, count(*) AS view_count FROM page_events GROUP BY 1, 2) AS s JOIN visitors v USING (visitor_id)
GROUP BY 1, 2 ORDER BY 1, 2
