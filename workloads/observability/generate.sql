-- Request traces of 1,000 tenants with text identifiers and Zipf-distributed sizes, over 28 days.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO tenant_id_of(tenant_rank) AS 'org_' || substr(md5(CAST(tenant_rank + ${seed} AS VARCHAR)), 1, 16);

COPY (
  SELECT tenant_id_of(r) AS tenant_id, CAST(r * 100 + t AS INTEGER) AS team_id, 'team-' || t AS team_name,
         ['platform', 'product', 'data', 'payments'][1 + pick(r * 100 + t, 1, 4)] AS department
  FROM range(1, 1001) a(r), range(1, 9) b(t) ORDER BY tenant_id, team_id
) TO '${output_directory}/teams/teams.parquet' (FORMAT parquet, COMPRESSION snappy);

COPY (
  SELECT tenant_id_of(r) AS tenant_id, CAST(r * 100 + s AS INTEGER) AS service_id,
         ['api', 'worker', 'gateway', 'search', 'billing', 'auth'][1 + s % 6] || '-' || s AS service_name,
         CAST(r * 100 + zipf(r * 100 + s, 2, 8) AS INTEGER) AS team_id, CAST(100 + 50 * pick(r * 100 + s, 3, 10) AS DOUBLE) AS objective_ms
  FROM range(1, 1001) a(r), range(1, 61) b(s) ORDER BY tenant_id, service_id
) TO '${output_directory}/services/services.parquet' (FORMAT parquet, COMPRESSION snappy);

COPY (
  SELECT tenant_id_of(r) AS tenant_id, 'host-' || r || '-' || h || '.compute.internal' AS host_name,
         ['us-east', 'us-west', 'eu-central', 'ap-south'][1 + pick(r * 1000 + h, 4, 4)] || ['-a', '-b', '-c'][1 + h % 3] AS zone_name
  FROM range(1, 1001) a(r), range(1, 201) b(h) ORDER BY tenant_id, host_name
) TO '${output_directory}/hosts/hosts.parquet' (FORMAT parquet, COMPRESSION snappy);

-- Five spans a trace. One Hive partition a week, ordered by tenant and time.
CREATE OR REPLACE TEMP TABLE week_rows AS FROM range(${row_count} // 4) t(row_index);
CREATE OR REPLACE TEMP MACRO week_spans(w) AS TABLE
  SELECT tenant_id_of(r) AS tenant_id,
         TIMESTAMP '2026-03-02' + to_days(7 * w) + to_milliseconds(pick(trace, 6, 7 * 86400000 - 5000) + pick(i, 7, 5000)) AS start_time,
         md5(CAST(trace + ${seed} AS VARCHAR)) AS trace_id,
         i AS span_id,
         CAST(r * 100 + zipf(i, 8, 60) AS INTEGER) AS service_id,
         'host-' || r || '-' || zipf(i, 9, 200) || '.compute.internal' AS host_name,
         ['GET', 'POST', 'PUT', 'DELETE'][zipf(route, 10, 4)] || ' /api/v2/' || ['accounts', 'invoices', 'search', 'sessions', 'reports'][1 + route % 5] || '/{id}/' || substr(md5(CAST(route AS VARCHAR)), 1, 10) AS route_name,
         CAST(CASE WHEN uniform(i, 11) < 0.03 THEN 500 + pick(i, 12, 4) WHEN uniform(i, 11) < 0.1 THEN 404 ELSE 200 END AS SMALLINT) AS status_code,
         round(exp(uniform(i, 13) * 4 + uniform(i, 14) * 4), 3) AS duration_ms,
         CASE WHEN uniform(i, 11) < 0.1 THEN
           ['upstream request timeout after retrying the connection to', 'connection reset by peer while reading the response from', 'no record matches the identifier in the request to'][zipf(i, 15, 3)]
           || ' backend-' || pick(i, 16, 500) || ' (request ' || md5(CAST(i AS VARCHAR)) || ', attempt ' || zipf(i, 17, 5) || ' of 5)' END AS message,
         '{"client":{"name":"' || ['web', 'ios', 'android', 'sdk-python', 'sdk-go'][zipf(trace, 18, 5)] || '","version":"4.' || zipf(trace, 19, 30)
           || '"},"cache":"' || ['miss', 'hit', 'stale'][zipf(i, 20, 3)] || '","response_bytes":' || zipf(i, 21, 1000000) || '}' AS attributes
  FROM (SELECT i, i // 5 AS trace, zipf(i // 5, 5, 1000) AS r, zipf(i, 22, 400) AS route
        FROM (SELECT row_index + w * (${row_count}::BIGINT // 4) AS i FROM week_rows))
  ORDER BY tenant_id, start_time, span_id;
COPY (FROM week_spans(0)) TO '${output_directory}/spans/week=10/spans.parquet' (FORMAT parquet, COMPRESSION snappy);
COPY (FROM week_spans(1)) TO '${output_directory}/spans/week=11/spans.parquet' (FORMAT parquet, COMPRESSION snappy);
COPY (FROM week_spans(2)) TO '${output_directory}/spans/week=12/spans.parquet' (FORMAT parquet, COMPRESSION snappy);
COPY (FROM week_spans(3)) TO '${output_directory}/spans/week=13/spans.parquet' (FORMAT parquet, COMPRESSION snappy);
