-- The table of the large mode. Each column has a distribution that selects other code in the engine.
CREATE OR REPLACE MACRO draw(id, salt, count) AS (hash((${seed}::BIGINT << 32) + id * 256 + salt) % count)::BIGINT;
CREATE OR REPLACE MACRO scatter(number) AS (hash(number) >> 24)::BIGINT;
CREATE OR REPLACE MACRO or_null(id, salt, value) AS CASE WHEN draw(id, salt + 100, 10) > 0 THEN value END;

CREATE OR REPLACE VIEW events AS
SELECT
  id,
  CASE WHEN draw(id, 1, 10) > 0 THEN 1 ELSE 2 + draw(id, 2, 5) END AS tenant_id,
  TIMESTAMP '2026-01-01' + to_seconds(id * 3) AS event_time,
  draw(id, 3, 7)::INTEGER AS kind,
  or_null(id, 4, draw(id, 4, 2000)::INTEGER) AS bucket,
  scatter(draw(id, 5, 500)) AS user_id,
  or_null(id, 6, scatter(draw(id, 6, 100000))) AS visitor_id,
  scatter(id // 6) AS session_id,
  scatter(draw(id, 7, 20000000)) AS span_id,
  'request-' || md5(draw(id, 8, 50000000)::VARCHAR) AS request,
  or_null(id, 9, 'https://example.com/' || repeat(md5(draw(id, 9, 50000)::VARCHAR), 2)) AS url,
  repeat(md5(draw(id, 10, 800)::VARCHAR), 100) AS trace,
  or_null(id, 11, ['de', 'fr', 'us', 'jp', 'são tomé', ''][1 + draw(id, 11, 6)]) AS country,
  or_null(id, 12, (draw(id, 12, 1000000) * 0.01)::DECIMAL(12, 2)) AS amount,
  (draw(id, 13, 1000) - 200)::DOUBLE AS score,
  or_null(id, 14, list_transform(range(draw(id, 14, 4)), lambda tag: 'tag' || draw(id, 15 + tag, 300))) AS tags,
  or_null(id, 20, {'name': 'device' || draw(id, 20, 5000), 'width': draw(id, 21, 90)}) AS device,
  CASE WHEN id < 500000 OR id % 9 > 0 THEN (draw(id, 22, 20000) - 3000) / 100 END AS price,
  (draw(id, 23, 1000) - 300) * (1::BIGINT << (id // 20000)) AS volume
FROM range(${first_row}, ${end_row}) AS numbers (id);
