-- Support tickets of 800 companies over 180 days, with ten activities each. Activities are in one file a month, ordered by tenant.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO company_of(ticket) AS CAST(zipf(ticket, 1, 800) AS INTEGER);
CREATE OR REPLACE MACRO agent_of(ticket, k) AS company_of(ticket) * 1000 + zipf(ticket, k, 5 + 300 // company_of(ticket));
CREATE OR REPLACE MACRO open_time_of(ticket) AS TIMESTAMP '2026-01-01' + to_microseconds(CAST(ticket * (180 * 86400e6 / (${row_count} // 10)) AS BIGINT) + pick(ticket, 2, 1000000));
CREATE OR REPLACE MACRO word_of(i, k) AS ['login', 'invoice', 'refund', 'password', 'shipping', 'export', 'timeout', 'upgrade', 'webhook', 'cancel', 'duplicate', 'permission'][zipf(i, k, 12)];

COPY (
  SELECT CAST(r AS INTEGER) AS tenant_id, r * 1000 + a AS agent_id, 'Agent ' || substr(md5(CAST(r * 1000 + a AS VARCHAR)), 1, 8) AS agent_name,
         ['billing', 'technical', 'sales', 'escalations'][1 + a % 4] AS team_name
  FROM (SELECT r, unnest(range(1, 6 + 300 // r)) AS a FROM range(1, 801) t(r)) ORDER BY 1, 2
) TO '${output_directory}/agents/agents.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT company_of(i) AS tenant_id, i AS ticket_id, open_time_of(i) AS opened_at,
         CASE WHEN uniform(i, 3) < 0.85 THEN open_time_of(i) + to_seconds(60 * zipf(i, 4, 20000)) END AS solved_at,
         agent_of(i, 5) AS agent_id, 'user' || zipf(i, 6, 300) || '@customer' || zipf(i, 7, 400) || '.example' AS requester_email,
         'Problem with ' || word_of(i, 8) || ' and ' || word_of(i, 9) || ' #' || pick(i, 10, 100000) AS subject,
         ['normal', 'low', 'high', 'urgent'][zipf(i, 11, 4)] AS priority, ['email', 'chat', 'web', 'phone', 'api'][zipf(i, 12, 5)] AS channel,
         CASE WHEN uniform(i, 13) < 0.3 THEN CAST(6 - zipf(i, 14, 5) AS SMALLINT) END AS rating
  FROM range(${row_count} // 10) t(i) ORDER BY 1, 2
) TO '${output_directory}/tickets/tickets.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT company_of(ticket) AS tenant_id, i AS activity_id, ticket AS ticket_id,
         open_time_of(ticket) + to_microseconds(i % 10 * 60000000 * zipf(ticket, 15, 600) + pick(i, 16, 60000000)) AS created_at,
         CASE WHEN i % 10 = 0 THEN 'request' ELSE ['reply', 'request', 'status', 'note', 'assignment'][zipf(i, 17, 5)] END AS kind,
         ['open', 'pending', 'hold', 'solved'][zipf(i, 18, 4)] AS status,
         CASE WHEN kind <> 'request' THEN agent_of(ticket, 4 + zipf(i, 19, 3)) END AS agent_id,
         CASE WHEN kind IN ('reply', 'note') THEN CAST(zipf(i, 20, 3600) AS INTEGER) END AS handle_seconds,
         CASE WHEN kind IN ('reply', 'request') THEN 'About the ' || word_of(i, 21) || ' of order ' || pick(i, 22, 1000000) || ': see ' || word_of(i, 23) END AS excerpt,
         month(open_time_of(ticket)) AS open_month
  FROM (SELECT i, i // 10 AS ticket FROM range(${row_count} // 10 * 10) t(i)) ORDER BY 1, 2
) TO '${output_directory}/activities' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (open_month));
