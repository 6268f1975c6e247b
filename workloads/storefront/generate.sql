-- Orders of 1,200 online stores over a year, with three lines each. Identifiers are text, and files are quarterly and ordered by tenant.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO uniform(i, k) AS (mix(i, k) >> 11) / 9007199254740992.0;
CREATE OR REPLACE MACRO zipf(i, k, n) AS CAST(floor(pow(n + 1, uniform(i, k))) AS BIGINT);
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(floor(uniform(i, k) * n) AS BIGINT);
CREATE OR REPLACE MACRO store_of(sale) AS CAST(zipf(sale, 1, 1200) AS INTEGER);
CREATE OR REPLACE MACRO customer_count_of(store) AS 20 + ${row_count} // 100 // store;
CREATE OR REPLACE MACRO product_count_of(store) AS 30 + 8000 // store;
CREATE OR REPLACE MACRO order_id_of(sale) AS 'ord_' || substr(md5(CAST(mix(sale, 2) AS VARCHAR)), 1, 16);
CREATE OR REPLACE MACRO order_time_of(sale) AS TIMESTAMP '2026-01-01' + to_milliseconds(CAST(sale * (365 * 86400e3 / (${row_count} // 3)) AS BIGINT) + pick(sale, 3, 1000));
CREATE OR REPLACE MACRO customer_of(sale) AS store_of(sale) * 10000000::BIGINT + CAST(floor(pow(uniform(sale, 4), 2) * customer_count_of(store_of(sale))) AS BIGINT);

COPY (
  SELECT CAST(r AS INTEGER) AS tenant_id, 'SKU-' || r || '-' || p AS sku,
         ['Linen', 'Oak', 'Steel', 'Wool', 'Glass', 'Bamboo'][1 + pick(r * 10000 + p, 5, 6)] || ' ' || ['lamp', 'chair', 'bottle', 'scarf', 'shelf', 'bowl', 'rug'][1 + pick(r * 10000 + p, 6, 7)] || ' ' || p AS title,
         'Category ' || zipf(r * 10000 + p, 7, 25) AS category, 'Vendor ' || zipf(r * 10000 + p, 8, 60) AS vendor,
         CAST((100 + pick(r * 10000 + p, 9, 4000)) / 100.0 AS DECIMAL(10, 2)) AS unit_cost
  FROM (SELECT r, unnest(range(1, 1 + product_count_of(r))) AS p FROM range(1, 1201) t(r)) ORDER BY 1, 2
) TO '${output_directory}/products/products.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT CAST(r AS INTEGER) AS tenant_id, r * 10000000 + c AS customer_id,
         substr(md5(CAST(customer_id AS VARCHAR)), 1, 10) || '@' || ['mail.example', 'post.example', 'inbox.example', 'corp.example'][zipf(customer_id, 10, 4)] AS email,
         ['US', 'DE', 'GB', 'FR', 'CA', 'AU', 'NL', 'JP', 'BR', 'IN', 'SE', 'ES'][zipf(customer_id, 11, 12)] AS country,
         'City ' || zipf(customer_id, 12, 3000) AS city, uniform(customer_id, 13) < 0.4 AS accepts_marketing
  FROM (SELECT r, unnest(range(customer_count_of(r))) AS c FROM range(1, 1201) t(r)) ORDER BY 1, 2
) TO '${output_directory}/customers/customers.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT store_of(i) AS tenant_id, order_time_of(i) AS ordered_at, order_id_of(i) AS order_id, customer_of(i) AS customer_id,
         ['delivered', 'shipped', 'paid', 'refunded', 'canceled'][zipf(i, 14, 5)] AS status, ['web', 'mobile', 'pos', 'social'][zipf(i, 15, 4)] AS channel,
         CASE WHEN uniform(i, 16) < 0.25 THEN ['WELCOME', 'spring', 'VIP', 'Flash'][zipf(i, 17, 4)] || zipf(i, 18, 40) END AS discount_code,
         CAST((500 + zipf(i, 19, 90000)) / 100.0 AS DECIMAL(12, 2)) AS total_amount, CAST(pick(i, 20, 4) * 2.5 AS DECIMAL(12, 2)) AS shipping_amount,
         CASE WHEN status IN ('delivered', 'shipped') THEN ordered_at + to_seconds(3600 + 60 * zipf(i, 21, 9000)) END AS shipped_at,
         'https://store' || store_of(i) || '.example/p/' || zipf(i, 22, 500) || '?utm_source=' || ['search', 'newsletter', 'social', 'partner'][zipf(i, 23, 4)] || '&click=' || pick(i, 24, 10000000) AS landing_url,
         quarter(ordered_at) AS order_quarter
  FROM range(${row_count} // 3) t(i) ORDER BY 1, 2
) TO '${output_directory}/sales' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (order_quarter));

COPY (
  SELECT store_of(sale) AS tenant_id, order_time_of(sale) AS ordered_at, order_id_of(sale) AS order_id,
         'SKU-' || store_of(sale) || '-' || zipf(i, 25, product_count_of(store_of(sale))) AS sku, CAST(zipf(i, 26, 6) AS INTEGER) AS quantity,
         CAST((299 + 100 * pick(i, 27, 120)) / 100.0 AS DECIMAL(10, 2)) AS unit_price,
         CASE WHEN uniform(i, 28) < 0.2 THEN CAST(0.05 * zipf(i, 29, 8) AS DECIMAL(4, 2)) END AS discount_rate, quarter(ordered_at) AS order_quarter
  FROM (SELECT i, i // 3 AS sale FROM range(${row_count} // 3 * 3) t(i)) ORDER BY 1, 2
) TO '${output_directory}/sale_lines' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY (order_quarter));
