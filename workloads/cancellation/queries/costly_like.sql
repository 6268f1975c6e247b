-- class: heavy
-- weight: 1
SELECT count(*) FROM events WHERE repeat('a', 3000) || event_id::text LIKE '%' || repeat('a_', 200) || 'b%'
