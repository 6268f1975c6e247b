-- class: light
-- weight: 1
SELECT sum(id) FROM (SELECT DISTINCT ON (owner_id) id
FROM samples ORDER BY owner_id, event_time DESC, id) latest
