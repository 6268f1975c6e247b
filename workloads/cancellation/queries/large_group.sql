-- class: heavy
-- weight: 1
SELECT mode() WITHIN GROUP (ORDER BY order_id::text), length(string_agg(status, ',')) FROM orders WHERE order_id % 4 = 0
