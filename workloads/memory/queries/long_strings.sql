-- class: heavy
-- weight: 1
SELECT count(*) AS group_count, sum(length(longest)) AS character_count, sum(ascii(right(longest, 1))) AS last_character_sum
FROM (
  SELECT max(repeat(md5(event_id::text), 320)) AS longest
  FROM events WHERE event_id < ${string_group_count} * 11 / 10 GROUP BY event_id % ${string_group_count}
) AS grouped
