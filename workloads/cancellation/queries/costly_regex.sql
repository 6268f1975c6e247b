-- class: heavy
-- weight: 1
SELECT sum(length(regexp_replace(repeat(md5(event_id::text), 100), '([a-f]+)([0-9]*)([a-f0-9]{0,30})x?', '\2\1', 'g'))) FROM events
