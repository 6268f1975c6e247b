-- One new user for 400 events, in one file every 10 seconds.
SELECT tenant_id, user_id, CAST(TIMESTAMP '${start_time}' AS DATE) AS signup_date,
       CASE WHEN uniform(user_id, 4) > 0.05 THEN ['free', 'trial', 'individual', 'team', 'enterprise', 'education', 'partner'][zipf(user_id, 5, 7)] END AS segment,
       'company-' || zipf(user_id, 6, 50000) AS company,
       arrival_second, signup_date AS arrival_day
FROM (SELECT tenant_id_of(r) AS tenant_id, user_id_of(r, user_count_of(r) + u) AS user_id, first_second + 9 AS arrival_second
      FROM (SELECT r, first_second, unnest(range(CAST(floor(first_second * user_rate) AS BIGINT), CAST(floor((first_second + 10) * user_rate) AS BIGINT))) AS u
            FROM (SELECT r, ${rows_per_second} / 400 * ln(1 + 1.0 / r) / ln(3001) AS user_rate FROM range(1, 3001) t(r)),
                 range(${first_second}, ${end_second}, 10) s(first_second)))
