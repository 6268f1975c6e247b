-- class: light
-- weight: 1
SELECT sum(numbers[2]), count(*) FILTER (WHERE numbers @> ARRAY[CAST(7 AS bigint)]), max((string_to_array(url, '/'))[3])
FROM samples
