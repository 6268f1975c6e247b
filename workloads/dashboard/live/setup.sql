-- One row, whose columns are placeholders of the other files and of the macros in generate.sql.
SELECT '2026-04-06 00:00:00' AS start_time,
       CASE WHEN (SELECT tenant_id FROM campaigns WHERE campaign_id = 101) = (1777 + ${seed}) % 3000 + 1
            THEN (SELECT 20 * count(*) FROM orders)
            ELSE error('--seed=${seed} is not the seed of the data') END AS row_count
