"""A failed DECLARE of psycopg's server-side cursor, which Django's QuerySet.iterator() uses, keeps its SQLSTATE.

psycopg closes a cursor without a description only after `SELECT 1 FROM pg_catalog.pg_cursors`. Without that view,
42P01 replaces the original error, also a retryable one, and closing an unused cursor fails. PostgreSQL is the reference.
CONTROL=1 uses client-side cursors.
"""

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres


def get_sqlstate(connection: psycopg.Connection, sql: str | None) -> str | None:
    try:
        with connection.cursor() if IS_CONTROL else connection.cursor("rows", withhold=True) as cursor:
            if sql:
                cursor.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as data, start_postgres() as reference:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT 1 AS tenant_id) TO '{data}/events/a.parquet'")
        with Cluster(data, "--workers", "0", "--memory", "256MB") as cluster, cluster.connect() as connection:
            outcomes = [(sql, get_sqlstate(reference, sql), get_sqlstate(connection, sql))
                        for sql in ("SELECT 1", "SELECT missing_column", "SELECT 'x'::int", None)]
            return [f"{sql=}: {expected=} {actual=}" for sql, expected, actual in outcomes if expected != actual]


run_check(find_violations)
