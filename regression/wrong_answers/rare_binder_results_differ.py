"""R2: rare constructs give PostgreSQL's rows. Only those of MAY_REFUSE_PATTERN may give 0A000 instead.

CONTROL=1 uses the ordinary form of each.
"""

import datetime
import re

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
MAY_REFUSE_PATTERN = re.compile("DISTINCT ON|ROLLUP")
# Each statement, and its form without the trigger.
STATEMENTS = [
    ("SELECT count(*) FROM (SELECT DISTINCT ON (ROW()) id FROM samples) t",
     "SELECT count(*) FROM (SELECT DISTINCT ON (true::int) id FROM samples) t"),
    ("SELECT is_active IS TRUE, coalesce(is_active, false) FROM samples GROUP BY is_active, ROLLUP (1) ORDER BY 1, 2",
     "SELECT is_active IS TRUE, coalesce(is_active, true) FROM samples GROUP BY is_active, ROLLUP (1) ORDER BY 1, 2"),
    ("SELECT id::text, id || 'x' FROM samples GROUP BY id, ROLLUP (1) ORDER BY 1, 2",
     "SELECT id::text, id::text || 'x' FROM samples GROUP BY id, ROLLUP (1) ORDER BY 1, 2"),
    ("SELECT (SELECT * FROM (SELECT -id AS id) t) FROM samples ORDER BY id",
     "SELECT (SELECT id FROM (SELECT -id AS id) t) FROM samples ORDER BY id"),
    ("WITH RECURSIVE w (x) AS (SELECT 'int4'::regtype UNION SELECT x FROM w) SELECT x::text FROM w",
     "WITH w (x) AS (SELECT 'int4'::regtype) SELECT x::text FROM w"),
    ("SELECT id FROM samples WHERE ratio IN (1.5, (SELECT 0.1)) ORDER BY id",
     "SELECT id FROM samples WHERE ratio IN (1.5, 0.1) ORDER BY id"),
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
                    actual = expected if error.sqlstate == "0A000" and MAY_REFUSE_PATTERN.search(sql) and not IS_CONTROL else error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
