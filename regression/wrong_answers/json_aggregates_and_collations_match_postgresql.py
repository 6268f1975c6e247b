"""JSON aggregates with DISTINCT or a window, and COLLATE "C" in sort keys and comparisons, give PostgreSQL's rows.

CONTROL=1 runs each statement without its trigger.
"""

import datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TABLE = pa.table({
    "id": [5, 10, 20],
    "name": ["apple", "Banana", "Apple"],
    "is_active": [True, False, None],
    "created": [datetime.datetime(2024, 1, day, 5) for day in (1, 2, 3)],
    "tags": [["a", "b"], ["c", "d"], ["e", "f"]],
    "ratio": pa.array([0.1, 0.5, 1.5], pa.float32()),
})
POSTGRES_COLUMNS = "id bigint, name text, is_active boolean, created timestamp, tags text[], ratio real"
# Each statement, and its form without the trigger.
STATEMENTS = [
    ('SELECT left(name, 1), min(name COLLATE "C") FROM samples GROUP BY 1 ORDER BY 1',
     'SELECT substr(name, 1, 1), min(name COLLATE "C") FROM samples GROUP BY 1 ORDER BY 1'),
    ('SELECT right(name, 1), min(name COLLATE "C") FROM samples GROUP BY 1 ORDER BY 1',
     'SELECT substr(name, 5), min(name COLLATE "C") FROM samples GROUP BY 1 ORDER BY 1'),
    ('SELECT lower(name) FROM samples ORDER BY (name COLLATE "C")',
     'SELECT name FROM samples ORDER BY (name COLLATE "C")'),
    ("SELECT lower(name) FROM samples WHERE (name COLLATE \"C\") > 'B' ORDER BY id",
     "SELECT name FROM samples WHERE (name COLLATE \"C\") > 'B' ORDER BY id"),
    ("SELECT lower(name) FROM samples WHERE name COLLATE \"C\" BETWEEN 'B' AND 'b' ORDER BY id",
     "SELECT name FROM samples WHERE name COLLATE \"C\" BETWEEN 'B' AND 'b' ORDER BY id"),
    ("SELECT lower(name) FROM samples WHERE name COLLATE \"C\" IN ('apple', 'b') ORDER BY id",
     "SELECT name FROM samples WHERE name COLLATE \"C\" IN ('apple', 'b') ORDER BY id"),
    ('SELECT DISTINCT ON (name COLLATE "C") lower(name) FROM samples ORDER BY name COLLATE "C"',
     'SELECT DISTINCT ON (name COLLATE "C") name FROM samples ORDER BY name COLLATE "C"'),
    ("SELECT jsonb_object_agg(created, id) OVER () ->> '2024-01-01T05:00:00' FROM samples",
     "SELECT jsonb_object_agg(created, id) ->> '2024-01-01T05:00:00' FROM samples"),
    ("SELECT jsonb_object_agg(name::char(7), id) OVER () FROM samples",
     "SELECT jsonb_object_agg(name::char(7), id) FROM samples"),
    ("SELECT json_agg(pg_typeof(id)) OVER () FROM samples WHERE id = 5",
     "SELECT json_agg(pg_typeof(id)) FROM samples WHERE id = 5"),
    ("SELECT jsonb_agg(DISTINCT t) FROM (SELECT id, name FROM samples) t",
     "SELECT jsonb_agg(DISTINCT id) FROM samples"),
    ("SELECT json_agg(DISTINCT t) -> 0 ->> 'id' FROM samples t",
     "SELECT json_agg(DISTINCT id) ->> 0 FROM samples"),
    ("SELECT to_json(array_agg(DISTINCT t)) FROM (SELECT id FROM samples) t",
     "SELECT to_json(array_agg(DISTINCT id)) FROM samples"),
    ("SELECT jsonb_array_length(jsonb_agg(DISTINCT t)) FROM (VALUES (1.0), (1.00)) t (price)",
     "SELECT jsonb_array_length(jsonb_agg(DISTINCT price)) FROM (VALUES (1.0), (1.00)) t (price)"),
    ("SELECT json_object_agg(DISTINCT id, name) FROM samples",
     "SELECT json_object_agg(DISTINCT name, id) FROM samples"),
    ("SELECT jsonb_agg(DISTINCT t) FROM (SELECT id, name, ratio FROM samples, generate_series(1, 3)) t",
     "SELECT jsonb_agg(DISTINCT id ORDER BY id DESC) FROM samples"),
    ("SELECT json_agg(DISTINCT b) FROM samples a LEFT JOIN samples b ON b.id < a.id GROUP BY a.id % 2 ORDER BY a.id % 2",
     "SELECT json_agg(DISTINCT b.id) FROM samples a LEFT JOIN samples b ON b.id < a.id"),
    ("SELECT json_object_agg(DISTINCT created, id ORDER BY created DESC), count(DISTINCT name) FROM samples, generate_series(1, 2)",
     "SELECT json_object_agg(DISTINCT name, id ORDER BY name DESC) FROM samples"),
]


def fetch_text_rows(connection: psycopg.Connection, sql: str) -> list[list[bytes | None]]:
    result = connection.execute(sql).pgresult
    return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory, start_postgres() as postgres:
        (data_directory / "samples").mkdir()
        pq.write_table(TABLE, data_directory / "samples" / "0.parquet")
        postgres.execute(f"CREATE TABLE samples ({POSTGRES_COLUMNS})")
        with postgres.cursor().copy("COPY samples FROM STDIN") as copy:
            for row in TABLE.to_pylist():
                copy.write_row(list(row.values()))
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            for statement, control_statement in STATEMENTS:
                sql = control_statement if IS_CONTROL else statement
                expected = fetch_text_rows(postgres, sql)
                try:
                    actual = fetch_text_rows(connection, sql)
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
