-- All tenants in arrival order. A session has eight events over about half a minute. One session in 50 is of
-- a new user, one page view in 200 of a new page, and one row in 100 is up to 7 days late.
SELECT *, CAST(event_time AS DATE) AS arrival_day FROM (
  SELECT tenant_id_of(r) AS tenant_id,
         TIMESTAMP '${start_time}' + to_milliseconds(n * 1000 // ${rows_per_second} - CASE WHEN uniform(i, 40) < 0.01 THEN pick(i, 41, 7 * 86400000) ELSE 0 END) AS event_time,
         i AS event_id,
         user_id_of(r, CASE WHEN uniform(s, 42) < 0.02
                            THEN user_count_of(r) + pick(s, 43, n / 400 * ln(1 + 1.0 / r) / ln(3001))
                            ELSE CAST(floor(pow(uniform(s, 10), 3) * user_count_of(r)) AS BIGINT) END) AS user_id,
         CAST(mix(s, 31) >> 2 AS BIGINT) AS session_id,
         ['page_view', 'click', 'scroll', 'search', 'add_to_cart', 'form_submit', 'video_play', 'signup', 'checkout', 'purchase', 'share', 'logout'][zipf(i, 11, 12)] AS event_name,
         '/' || ['docs', 'blog', 'product', 'pricing', 'account', 'help', 'catalog', 'checkout'][1 + pick(page + r * 100000, 12, 8)] || '/' || substr(md5(CAST(page + r * 100000 AS VARCHAR)), 1, 6 + page % 20) AS page_path,
         CASE WHEN uniform(s, 13) < 0.55 THEN 'site' || zipf(s, 14, 5000) || '.example' END AS referrer_domain,
         chr(65 + CAST(zipf(s, 15, 180) // 26 AS INTEGER)) || chr(65 + CAST(zipf(s, 15, 180) % 26 AS INTEGER)) AS country,
         ['desktop', 'mobile', 'tablet', 'tv'][zipf(s, 16, 4)] AS device,
         CASE WHEN uniform(s, 17) < 0.3 THEN CAST(r * 100 + zipf(s, 18, 40) AS INTEGER) END AS campaign_id,
         CAST(zipf(i, 19, 30000) AS INTEGER) AS duration_ms,
         uniform(i, 27) < 0.02 AS is_error,
         round(uniform(i, 28) * 100, 2) AS engagement_score,
         n // ${rows_per_second} AS arrival_second
  FROM (SELECT *, zipf(s, 7, 3000) AS r,
               CASE WHEN uniform(i, 44) < 0.005 THEN 20001 + pick(i, 45, 1 + n // ${rows_per_second}) ELSE zipf(i, 29, 20000) END AS page
        FROM (SELECT n, ${row_count} + n AS i,
                     ${row_count} + n // (32 * ${rows_per_second}) * 4 * ${rows_per_second} + n % (4 * ${rows_per_second}) AS s
              FROM range(${first_second}::BIGINT * ${rows_per_second}, ${end_second}::BIGINT * ${rows_per_second}) t(n))))
