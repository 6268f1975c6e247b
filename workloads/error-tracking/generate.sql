-- Error events of 300 organizations over 45 days, with arrays and long text. Each tenant is a Hive partition.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO tenant_id_of(r) AS 'org-' || r || '-' || substr(md5(CAST(r + ${seed} AS VARCHAR)), 1, 6);

COPY (
  SELECT tenant_id_of(r) AS tenant_id, r * 10000 + g AS issue_id,
         ['TypeError', 'TimeoutError', 'KeyError', 'IntegrityError', 'OutOfMemoryError'][zipf(r * 10000 + g, 1, 5)]
           || ' in handler_' || substr(md5(CAST(g AS VARCHAR)), 1, 10) AS title,
         ['unresolved', 'resolved', 'ignored'][zipf(r * 10000 + g, 2, 3)] AS status,
         CASE WHEN uniform(r * 10000 + g, 3) < 0.4 THEN 'team-' || zipf(r * 10000 + g, 4, 12) END AS assignee
  FROM range(1, 301) a(r), range(1, 3001) b(g) ORDER BY issue_id
) TO '${output_directory}/issues/issues.parquet' (FORMAT parquet, COMPRESSION lz4);

COPY (
  SELECT tenant_id_of(r) AS tenant_id, TIMESTAMP '2026-02-01' + to_milliseconds(millis) AS received_at, i AS event_id,
         r * 10000 + g AS issue_id, CAST(1 + g % 7 AS SMALLINT) AS project_id,
         ['error', 'warning', 'fatal', 'info'][zipf(g, 5, 4)] AS severity, ['production', 'staging', 'development'][zipf(i, 6, 3)] AS environment,
         '2.' || greatest(0, millis // 259200000 + 1 - zipf(i, 7, 4)) || '.0' AS release_name,
         CASE WHEN uniform(i, 8) < 0.8 THEN 'user' || zipf(i, 9, 200000) || '@customer-' || r || '.example' END AS user_email,
         ['browser:' || ['chrome', 'safari', 'firefox'][zipf(i, 10, 3)], 'server:web-' || pick(i, 11, 40), 'handled:' || (uniform(i, 12) < 0.7)] AS tags,
         ['Request failed with status 502 while calling', 'Cannot read properties of undefined in', 'Deadline exceeded after 30000 ms in'][1 + g % 3]
           || ' /srv/app/modules/' || substr(md5(CAST(g AS VARCHAR)), 1, 10) || '.js for order ' || pick(i, 13, 100000000) AS message,
         CAST(exp(8 * uniform(i, 14)) AS DOUBLE) AS duration_ms
  FROM (SELECT i, zipf(i, 15, 300) AS r, zipf(i, 16, 3000) AS g, CAST(i::HUGEINT * 45 * 86400000 // ${row_count} AS BIGINT) AS millis
        FROM range(${row_count}) t(i))
  ORDER BY r, i
) TO '${output_directory}/errors' (FORMAT parquet, COMPRESSION lz4, PARTITION_BY (tenant_id), OVERWRITE_OR_IGNORE);
