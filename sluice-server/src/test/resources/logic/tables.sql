-- The tables of the SQL logic tests. DuckDB runs this script, and each table is written as two
-- Parquet files. Apart from the last table, the script is also valid in PostgreSQL.

CREATE TABLE people (
  tenant_id INTEGER, person_id BIGINT, name TEXT, city TEXT, age INTEGER, manager_id BIGINT);
INSERT INTO people VALUES
  (1, 1, 'Ada', 'London', 36, NULL),
  (1, 2, 'Brian', 'Toronto', 51, 1),
  (1, 3, 'Chen', 'London', NULL, 1),
  (1, 4, 'Dana', NULL, 28, 2),
  (2, 5, 'Émile', 'Paris', 36, NULL),
  (2, 6, 'Farid', 'Paris', 45, 5),
  (3, 7, 'Grace', NULL, NULL, 9);

CREATE TABLE purchases (
  tenant_id INTEGER, purchase_id INTEGER, person_id BIGINT, product TEXT, amount DECIMAL(10, 2),
  weight DOUBLE PRECISION, purchase_time TIMESTAMP, is_gift BOOLEAN);
INSERT INTO purchases VALUES
  (1, 1, 1, 'book', 12.50, 0.5, '2026-01-01 09:00:00', false),
  (1, 2, 1, 'pen', 1.25, 0.125, '2026-01-01 17:30:00', true),
  (1, 3, 2, 'book', 30.00, 1.5, '2026-01-02 10:15:00', NULL),
  (1, 4, 2, 'lamp', NULL, 2, '2026-01-04 08:00:00', false),
  (1, 5, NULL, 'pen', 1.25, NULL, '2026-01-04 08:00:00', false),
  (2, 6, 5, 'desk', 250.00, 20, '2026-02-01 00:00:00', true),
  (2, 7, 5, 'book', 12.50, 0.5, '2026-02-28 23:59:59', false),
  (2, 8, 8, NULL, 7.00, 0.25, NULL, false);

CREATE TABLE cities (city TEXT, country TEXT, "FoundingYear" INTEGER);
INSERT INTO cities VALUES ('London', 'GB', 47), ('Paris', 'FR', NULL), ('Oslo', 'NO', 1040);

CREATE TABLE left_values (x INTEGER, y TEXT);
INSERT INTO left_values VALUES
  (1, 'a'), (1, 'a'), (1, 'a'), (2, 'b'), (2, NULL), (3, 'c'), (NULL, NULL), (NULL, NULL);

CREATE TABLE right_values (x BIGINT, y TEXT);
INSERT INTO right_values VALUES (1, 'a'), (1, 'a'), (2, 'z'), (4, 'd'), (NULL, NULL);

CREATE TABLE empty_values (x INTEGER, y TEXT);

CREATE TABLE numbers AS
SELECT CAST(n AS INTEGER) AS n, CAST(n % 7 AS INTEGER) AS remainder,
       CASE WHEN n % 5 > 0 THEN 'label ' || CAST(n % 3 AS TEXT) END AS label
FROM generate_series(1, 10000) AS series (n);

CREATE TABLE documents (id INTEGER, body JSON);
INSERT INTO documents VALUES (1, '{"plan": 1,"limits":{"seats":1e2,"b":[1,2]}}'), (2, '{"limits": {"b": [1, 2], "seats": 100}, "plan": 1}'),
  (3, '{"plan": 1, "plan": 2}'), (4, NULL);

CREATE TABLE validities (end_date DATE, end_time TIMESTAMP);
INSERT INTO validities VALUES
  ('infinity', 'infinity'), ('-infinity', '-infinity'), ('2026-01-01', '2026-01-01'), (NULL, NULL);

CREATE TABLE shipments (
  shipment_id INTEGER,
  address STRUCT("City" TEXT, floor_number INTEGER, since TIMESTAMP, tags INTEGER[], geo STRUCT(lat DOUBLE)),
  items STRUCT(sku TEXT, price DECIMAL(6, 2))[],
  weights MAP(TEXT, BIGINT));
INSERT INTO shipments VALUES
  (1, ('Oslo', 9, '2026-01-02 03:04:05', [1, NULL], {'lat': 59.9}), [('a', 9.50), ('b', 10.25)], MAP {'net': 9, 'gross': 11}),
  (2, ('null', 10, NULL, NULL, NULL), [('a', 1.00), NULL], MAP {'net': 10}),
  (3, NULL, NULL, NULL);

CREATE TABLE tariffs AS SELECT
  MAP {1.50::DECIMAL(4, 2): 'low', 2.00::DECIMAL(4, 2): 'high'} AS by_price,
  MAP {INTERVAL '24 hours': 5, INTERVAL '1 month': 6} AS by_age, MAP {'-0'::DOUBLE: 7} AS by_change,
  MAP {TIMESTAMPTZ '2026-01-01 00:00:00+00': 7} AS by_time,
  [[1, 2], [3]] AS zone_groups,
  {'price': 2.149::DECIMAL(4, 3), 'since': DATE '2026-01-01', 'floor_number': 'ground', 'balance': '-0'::DOUBLE} AS charge,
  '{"a": {"b": 1}, "a": [7], "a": {"b": 2}, "a": {"c": 3}}' AS document;
