-- class: light
-- weight: 1
SELECT max(update_time AT TIME ZONE 'America/New_York'), max(event_time AT TIME ZONE 'Europe/Berlin')
FROM samples
