-- class: light
-- weight: 1
SELECT max(CAST(id AS text)), max(CAST(amount AS text)), max(CAST(event_time AS text))
FROM samples
