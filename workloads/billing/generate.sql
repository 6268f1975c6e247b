-- Metered usage and invoices of 500 vendors over 180 days. Usage is in 16 files by a hash of the tenant, in no order.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO vendor_of(customer) AS CAST(zipf(customer, 1, 500) AS INTEGER);

COPY (
  SELECT vendor_of(i) AS tenant_id, i AS customer_id, 'Customer ' || substr(md5(CAST(i AS VARCHAR)), 1, 12) || ' Ltd' AS customer_name,
         ['USD', 'EUR', 'GBP', 'JPY'][zipf(i, 2, 4)] AS currency, ['starter', 'growth', 'scale', 'enterprise'][zipf(i, 3, 4)] AS plan_code
  FROM range(${row_count} // 200) t(i)
) TO '${output_directory}/customers/customers.parquet' (FORMAT parquet, COMPRESSION gzip);

COPY (
  SELECT CAST(r AS INTEGER) AS tenant_id, 'meter_' || m AS meter_code, TIMESTAMP '2026-01-01' + to_days(60 * p) AS valid_from,
         TIMESTAMP '2026-01-01' + to_days(60 * p + 60) AS valid_until, CAST((1 + pick(r * 100 + m * 4 + p, 4, 9000)) * 0.000001 AS DECIMAL(10, 6)) AS unit_price
  FROM range(1, 501) a(r), range(1, 13) b(m), range(3) c(p)
) TO '${output_directory}/prices/prices.parquet' (FORMAT parquet, COMPRESSION gzip);

COPY (
  SELECT vendor_of(c) AS tenant_id, c * 24 + m AS invoice_id, c AS customer_id,
         CAST(DATE '2024-07-01' + to_months(m) + to_days(pick(c, 5, 28)) AS DATE) AS issue_date,
         CAST(zipf(c, 6, 5000) * (1 + pick(c * 24 + m, 7, 3) * 0.25) AS DECIMAL(14, 2)) AS total_amount,
         CASE WHEN uniform(c * 24 + m, 8) < 0.9 THEN 'paid' WHEN uniform(c * 24 + m, 8) < 0.98 THEN 'open' ELSE 'void' END AS status
  FROM range(${row_count} // 200) a(c), range(24) b(m)
  WHERE m >= pick(c, 9, 18) AND m <= pick(c, 9, 18) + 3 + pick(c, 10, 30) ORDER BY issue_date, invoice_id
) TO '${output_directory}/invoices/invoices.parquet' (FORMAT parquet, COMPRESSION gzip);

-- One event in 50 repeats the transaction before it.
COPY (
  SELECT vendor_of(customer) AS tenant_id, vendor_of(customer) % 16 AS shard,
         TIMESTAMP '2026-01-01' + to_seconds(pick(event, 11, 180 * 86400)) AS event_time,
         'txn_' || hex(mix(event, 12)) AS transaction_id, customer AS customer_id, 'meter_' || zipf(event, 13, 12) AS meter_code,
         CAST(zipf(event, 14, 10000000) * 0.001 AS DECIMAL(20, 6)) AS quantity,
         '{"region": "' || ['us', 'eu', 'ap'][zipf(event, 15, 3)] || '", "model": "model-' || zipf(event, 16, 20)
           || '", "api_key": "key_' || customer || '_' || pick(event, 17, 4) || '"}' AS properties
  FROM (SELECT event, pick(event, 18, ${row_count} // 200) AS customer
        FROM (SELECT i - CAST(i % 50 = 49 AS BIGINT) AS event FROM range(${row_count}) t(i)))
) TO '${output_directory}/usage_events' (FORMAT parquet, COMPRESSION snappy, PARTITION_BY (shard), OVERWRITE_OR_IGNORE);
