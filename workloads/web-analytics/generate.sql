-- Page views of 2,000 sites over 60 days. Identifiers are UUIDs, and each day is one file in arrival order.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO uuid_of(i, k) AS CAST(md5(CAST(mix(i, k) AS VARCHAR)) AS UUID);
CREATE OR REPLACE MACRO site_of(visitor) AS zipf(visitor, 1, 2000);
CREATE OR REPLACE MACRO visitor_of(visit) AS pick(visit, 2, ${row_count} // 10);

COPY (
  SELECT uuid_of(site_of(i), 3) AS tenant_id, uuid_of(i, 4) AS visitor_id,
         ['chrome', 'safari', 'firefox', 'edge', 'samsung', 'opera'][zipf(i, 5, 6)] AS browser,
         ['mobile', 'desktop', 'laptop', 'tablet'][zipf(i, 6, 4)] AS device,
         'Country ' || zipf(i, 7, 180) AS country, 'City ' || zipf(i, 7, 180) || '-' || zipf(i, 8, 100) AS city
  FROM range(${row_count} // 10) t(i)
) TO '${output_directory}/visitors/visitors.parquet' (FORMAT parquet, COMPRESSION zstd);

-- A visit has from one to eight events.
COPY (
  SELECT uuid_of(site_of(visitor_of(visit)), 3) AS tenant_id, created_at, CAST(created_at AS DATE) AS created_on,
         uuid_of(visitor_of(visit), 4) AS visitor_id, uuid_of(visit, 9) AS visit_id,
         CASE WHEN page <= 4 THEN ['/', '/pricing', '/signup', '/welcome'][page]
              ELSE ['/blog/', '/docs/', '/products/'][1 + page % 3] || substr(md5(CAST(page AS VARCHAR)), 1, 20) END AS url_path,
         CASE WHEN uniform(visit, 10) < 0.2 THEN 'utm_source=' || ['newsletter', 'search', 'social', 'partner'][zipf(visit, 11, 4)]
           || '&utm_campaign=launch-' || zipf(visit, 12, 40) || '&click_id=' || hex(mix(visit, 13)) END AS url_query,
         CASE WHEN uniform(visit, 14) < 0.6 THEN 'www.referrer-' || zipf(visit, 15, 3000) || '.example' END AS referrer_domain,
         CASE WHEN uniform(i, 16) < 0.1 THEN ['click', 'download', 'signup', 'purchase'][zipf(i, 17, 4)] END AS event_name,
         CASE WHEN uniform(i, 16) < 0.1 THEN '{"plan": "' || ['free', 'team', 'business'][zipf(i, 18, 3)] || '", "revenue": ' || pick(i, 19, 50000) || '}' END AS event_data,
         CAST(200 * exp(3 * uniform(i, 20)) AS INTEGER) AS load_millis
  FROM (SELECT i, visit, zipf(i, 21, 5000) AS page,
               TIMESTAMP '2026-04-01' + to_milliseconds(pick(visit, 22, 60::BIGINT * 86400000 - 600000) + i % 8 * 60000 + pick(i, 23, 60000)) AS created_at
        FROM (SELECT i, i // 8 * 2 + CAST(i % 8 > pick(i // 8, 24, 8) AS BIGINT) AS visit FROM range(${row_count}) t(i)))
  ORDER BY created_at, i
) TO '${output_directory}/page_events' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (created_on), OVERWRITE_OR_IGNORE);
