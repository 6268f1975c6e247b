-- One query for each family of SQL features, over columns with few and with many distinct values.
CREATE OR REPLACE MACRO mix(i, k) AS hash(xor(hash(i), hash(${seed} * 1000 + k)));
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(mix(i, k) % n AS BIGINT);

COPY (
  SELECT i AS id, CAST(pick(i, 1, 100) AS INTEGER) AS category, pick(i, 2, ${row_count} // 20) AS owner_id,
         CASE WHEN pick(i, 3, 10) > 0 THEN CAST(pick(i, 4, 10000) AS INTEGER) END AS quantity,
         CAST(pick(i, 5, 1000000) * 0.01 AS DECIMAL(12, 2)) AS amount,
         pick(i, 6, 1000000) / 128.0 + 1 AS score,
         TIMESTAMP '2026-01-01' + to_microseconds(pick(i, 7, 31536000000000)) AS event_time,
         CAST(TIMESTAMP '2026-01-01' + to_microseconds(pick(i, 8, 31536000000000)) AS TIMESTAMPTZ) AS update_time,
         'Label ' || pick(i, 9, 50) AS label,
         'https://www.Site' || pick(i, 10, 1000) || '.example/page/' || hex(mix(i, 11)) || '?ref=' || pick(i, 12, 100) AS url,
         CAST(pick(i, 13, 1000000000) AS TEXT) AS digits,
         '{"id": ' || i || ', "user": {"name": "user ' || pick(i, 14, 1000) || '", "age": ' || pick(i, 15, 90)
           || '}, "tags": ["a", "b"], "plan": "plan ' || pick(i, 16, 5) || '"}' AS document,
         [pick(i, 17, 100), pick(i, 18, 100), pick(i, 19, 100)] AS numbers
  FROM range(${row_count}) t(i)
) TO '${output_directory}/samples/samples.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT i AS owner_id, 'Region ' || pick(i, 20, 12) AS region, CAST(pick(i, 21, 100) AS INTEGER) AS category
  FROM range(${row_count} // 25) t(i)
) TO '${output_directory}/owners/owners.parquet' (FORMAT parquet, COMPRESSION zstd);

COPY (
  SELECT i AS band, CAST(i * 100 AS INTEGER) AS lower_quantity, CAST(i * 100 + 100 AS INTEGER) AS upper_quantity FROM range(100) t(i)
) TO '${output_directory}/bands/bands.parquet' (FORMAT parquet, COMPRESSION zstd);
