-- class: light
-- weight: 1
SELECT count(*) FILTER (WHERE (CAST(document AS json) -> 'tags' ->> 1) = 'b'), sum(json_array_length(CAST(document AS json) -> 'tags'))
FROM samples
