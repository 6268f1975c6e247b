"""R2: ARRAY[array_column, ...]::text[] has two dimensions, as in PostgreSQL.

CONTROL=1 omits the cast.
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
    ("SELECT ARRAY[tags, tags]::text[] FROM samples ORDER BY id",
     "SELECT ARRAY[tags, tags] FROM samples ORDER BY id"),
    ("SELECT id FROM samples WHERE 'a' = ANY (ARRAY[tags]::text[])",
     "SELECT id FROM samples WHERE 'a' = ANY (ARRAY[tags])"),
    ("SELECT unnest(ARRAY[string_to_array(name, 'n')]::text[]) FROM samples WHERE id = 10",
     "SELECT unnest(ARRAY[string_to_array(name, 'n')]) FROM samples WHERE id = 10"),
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
