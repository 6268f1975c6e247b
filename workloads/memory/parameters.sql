-- The queries select parts of the dashboard's events by their consecutive identifiers.
SELECT count(*) // 2 AS half_count, count(*) // 4 AS quarter_count, count(*) // 10 AS tenth_count,
       count(*) // 100 AS hundredth_count, count(*) // 200 + 1 AS string_group_count
FROM events
