-- The rows of one table: skewed, with many NULLs and duplicates. draw(n) is uniform in [0, 1).
CREATE OR REPLACE MACRO draw(id, salt) AS (hash(id, salt, ${seed}) % 1000003) / 1000003.0;
CREATE OR REPLACE MACRO skew(id, salt, size) AS CAST(floor(pow(draw(id, salt), 3) * size) AS integer);
CREATE OR REPLACE MACRO nullify(id, salt, share, value) AS CASE WHEN draw(id, -salt) >= share THEN value END;
CREATE OR REPLACE TABLE ${table} AS
SELECT
  CAST(id AS integer) AS id,
  skew(id, 1, 5) + 1 AS tenant_id,
  nullify(id, 2, 0.2, skew(id, 2, 7)) AS category,
  nullify(id, 3, 0.4, skew(id, 3, 320) * CASE WHEN id % 7 = 0 THEN -1 ELSE 1 END) AS quantity,
  nullify(id, 4, 0.3, CAST(skew(id, 4, 10) AS bigint) * CASE WHEN id % 3 = 0 THEN 1000000000 ELSE 1 END) AS total,
  nullify(id, 5, 0.3, CAST((skew(id, 5, 2000) - 20) * 0.25 AS decimal(12, 2))) AS amount,
  nullify(id, 6, 0.6, CAST(skew(id, 6, 90000) * 0.001 AS decimal(24, 3))) AS balance,
  nullify(id, 7, 0.3, CAST((skew(id, 7, 400) - 8) * 0.25 AS double)) AS score,
  nullify(id, 8, 0.3, ['alpha', 'beta', '', 'Beta', 'a', ' a ', 'é', 'gamma', 'Straße', '日本語'][skew(id, 8, 10) + 1]) AS name,
  nullify(id, 9, 0.1, '/a/' || ['b', 'Élan', 'delta_1', 'a longer path segment'][skew(id, 9, 4) + 1] || '/' || skew(id, 10, 5000)) AS path,
  nullify(id, 11, 0.3, draw(id, 11) < 0.7) AS active,
  nullify(id, 12, 0.3, DATE '2024-01-01' + skew(id, 12, 400) * CASE WHEN id % 50 = 0 THEN -60 ELSE 1 END) AS due_date,
  nullify(id, 13, 0.1, TIMESTAMP '2024-01-01' + to_minutes(30 * skew(id, 13, 16000)) + to_microseconds(CASE WHEN id % 5 = 0 THEN id * 1001 ELSE 0 END)) AS event_time,
  nullify(id, 14, 0.3, CAST(TIMESTAMP '2024-03-10' + to_minutes(30 * skew(id, 14, 12000)) AS timestamptz)) AS update_time,
  nullify(id, 15, 0.3, [
    '{"count": ' || skew(id, 15, 9) || ', "name": "alpha"}',
    '{"tags":["a","b"],"owner":{"name": "x", "id":' || skew(id, 15, 4) || '}}',
    '{"name": "a\"\u00e9", "count": null, "tags": []}',
    '[1, 2]'][skew(id, 16, 4) + 1]) AS document
FROM range(${row_count}) AS ids (id);
