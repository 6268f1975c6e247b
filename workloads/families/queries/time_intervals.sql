-- class: light
-- weight: 1
SELECT max(event_time + INTERVAL '1 month'), max(event_time - category * INTERVAL '1 hour'), max(extract(epoch FROM event_time - TIMESTAMP '2026-01-01'))
FROM samples
