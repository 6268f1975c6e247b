-- class: heavy
-- weight: 1
WITH flags AS (SELECT event_id, user_id, duration_ms, event_id % ${hundredth_count} = 0 AS is_marked FROM events WHERE event_id < ${tenth_count})
SELECT count(*) AS pair_count, sum(a.duration_ms - b.duration_ms / 2) AS duration_ms, max(a.user_id) AS left_user_id, min(b.user_id) AS right_user_id
FROM flags a JOIN flags b ON a.is_marked = (NOT b.is_marked)
