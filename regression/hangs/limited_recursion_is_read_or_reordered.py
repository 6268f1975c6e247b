"""B9, R7: LIMIT takes the first rows of a recursion, as in PostgreSQL.

`lag` reads all of an endless recursion, and a subquery reorders a finite one if it is in WHERE, above an OFFSET or a
set-returning function, or in a WITH query with several references. CONTROL=1 uses generate_series.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

RECURSION_SQL = "WITH RECURSIVE numbers (n) AS (SELECT 1::bigint UNION ALL SELECT {} FROM numbers {})"
SERIES_SQL = "WITH numbers (n) AS (SELECT generate_series(1, 9))"
STATEMENTS = {
    "window": (RECURSION_SQL.format("n + 1", ""), "SELECT n - 1 + coalesce(n - lag(n) OVER (), 1) FROM numbers LIMIT 2"),
    "subquery": (RECURSION_SQL.format("n * 2", "WHERE n < 9"),
                 "SELECT n FROM numbers WHERE (SELECT count(*) FROM orders WHERE id = n) < 2 LIMIT 2"),
    "counter": (RECURSION_SQL.format("n + 1", "WHERE n < 9"),
                "SELECT n FROM numbers WHERE (SELECT count(*) FROM orders WHERE id = n) < 2 LIMIT 2"),
    "offset": (RECURSION_SQL.format("n + 1", "WHERE n < 9"),
               "SELECT n + (SELECT count(*) FROM orders WHERE id = n) FROM (SELECT * FROM numbers OFFSET 0) later_numbers LIMIT 2"),
    "references": (RECURSION_SQL.format("n + 1", "WHERE n < 9"),
                   """, report AS (SELECT n + (SELECT count(*) FROM orders WHERE id = n) AS total FROM numbers)
                   SELECT total * (SELECT min(total) FROM report) FROM report LIMIT 2"""),
    "function": (RECURSION_SQL.format("n + 1", "WHERE n < 9"),
                 "SELECT m + (SELECT count(*) FROM orders WHERE id = m) FROM numbers, unnest(ARRAY[n]) m LIMIT 2"),
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory:
        (data_directory / "orders").mkdir()
        pq.write_table(pa.table({"id": range(3, 50_000)}), data_directory / "orders" / "0.parquet")
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            for name, (recursion_sql, sql) in STATEMENTS.items():
                connection.execute(f"SET statement_timeout = '{5 if name == 'window' else 0}s'")
                try:
                    rows = connection.execute(f"{SERIES_SQL if IS_CONTROL else recursion_sql} {sql}").fetchall()
                    if rows != [(1,), (2,)]:
                        violations.append(f"{name}: {rows=}")
                except psycopg.Error as error:
                    violations.append(f"{name}: sqlstate={error.sqlstate}")
    return ["; ".join(violations)] if violations else []


run_check(find_violations)
