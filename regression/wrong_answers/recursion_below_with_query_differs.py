"""R7, B9: the first rows of a recursion are those of PostgreSQL, also through a further WITH query or a cursor with OFFSET.

CONTROL=1 uses generate_series.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

ORDER_COUNT = 60_000
COUNT_SQL = "(SELECT count(*) FROM orders WHERE id = day)"
SLOTS_SQL = ", slots AS (SELECT unnest(ARRAY[day, day + 20]) AS day FROM days LIMIT 6)"
# Each has the condition of the recursive step, and the rest of the statement.
STATEMENTS = {
    "materialized": ("day < 9", f", report AS MATERIALIZED (SELECT day, {COUNT_SQL} FROM days) SELECT * FROM report LIMIT 3"),
    "limited_function": ("day < 9", f"{SLOTS_SQL} SELECT day, {COUNT_SQL} FROM slots"),
    "sorted_branch": ("day < 9", f"""{SLOTS_SQL} SELECT day, {COUNT_SQL}
        FROM (SELECT id AS day FROM orders WHERE id % 10000 = 0 ORDER BY id DESC) latest UNION ALL SELECT day, 0 FROM slots LIMIT 3"""),
    "endless": ("day > -9", "SELECT day, (SELECT max(id) FROM orders) FROM days OFFSET 2"),
}


def fetch_first_rows(connection: psycopg.Connection, condition: str, sql: str) -> list[tuple] | str:
    days_sql = "SELECT generate_series(-2, 9)" if IS_CONTROL else f"SELECT -2 UNION ALL SELECT day + 1 FROM days WHERE {condition}"
    connection.execute(f"SET statement_timeout = '{5 if condition == 'day > -9' else 0}s'")
    try:
        with connection.transaction():
            connection.execute(f"DECLARE pages NO SCROLL CURSOR FOR WITH RECURSIVE days (day) AS ({days_sql}) {sql}")
            return connection.execute("FETCH 6 FROM pages").fetchall()
    except psycopg.Error as error:
        return f"sqlstate={error.sqlstate}"


def find_violations() -> list[str]:
    with create_temp_directory() as data, start_postgres() as postgres:
        (data / "orders").mkdir()
        pq.write_table(pa.table({"id": range(ORDER_COUNT)}), data / "orders" / "0.parquet")
        postgres.execute(f"CREATE TABLE orders AS SELECT generate_series(0, {ORDER_COUNT - 1})::bigint AS id")
        with Cluster(data, "--workers", "1", "--memory", "400MB") as cluster, cluster.connect() as connection:
            results = {name: (fetch_first_rows(postgres, *case), fetch_first_rows(connection, *case)) for name, case in STATEMENTS.items()}
    return [f"{name}: {expected=} {actual=}" for name, (expected, actual) in results.items() if actual != expected]


run_check(find_violations)
