"""Four rare inputs give the rows or the SQLSTATE of PostgreSQL. CONTROL=1 uses their ordinary forms."""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

STATEMENTS = {
    "long_identifier": f"SELECT to_json(r)::text FROM (SELECT 1 AS {'a' * (63 if IS_CONTROL else 70)}) r",
    "unknown_column": f"SELECT has_column_privilege('pg_class', '{'relname' if IS_CONTROL else 'absent'}', 'select')",
    "split_byte": f"SELECT decode('{'ab cabc' if IS_CONTROL else 'abc abc'}', 'hex')",
    "array_of_arrays": f"SELECT 1 = ANY(ARRAY(SELECT {'1' if IS_CONTROL else 'ARRAY[1, 2]'}))",
}


def fetch_outcome(connection: psycopg.Connection, sql: str) -> object:
    try:
        return connection.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with (create_temp_directory() as data, start_postgres() as reference, Cluster(data, "--workers", "0", "--memory", "256MB") as cluster,
          cluster.connect() as connection):
        outcomes = {name: (fetch_outcome(reference, sql), fetch_outcome(connection, sql)) for name, sql in STATEMENTS.items()}
    return [f"{name}: {expected=} {actual=}" for name, (expected, actual) in outcomes.items() if expected != actual]


run_check(find_violations)
