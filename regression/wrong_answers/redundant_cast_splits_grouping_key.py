"""R2: a statement gives PostgreSQL's answer or an explicit error.

A select list has a column and its cast to its own type, and grouping sets name both, as in
`SELECT order_date, order_date::date AS day ... GROUP BY ROLLUP (order_date, order_date::date)`.

PostgreSQL drops the cast, so both are one key, and the two result columns are equal in each row.

CONTROL=1 leaves out the cast.
"""

from collections import Counter
from datetime import date

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

CAST = "order_date" if IS_CONTROL else "order_date::date"
STATEMENTS = {
    "rollup": f"SELECT order_date, {CAST} AS day, count(*) FROM orders GROUP BY ROLLUP (order_date, {CAST})",
    "alias": f"SELECT {CAST} AS day, order_date, count(*) FROM orders GROUP BY ROLLUP (day, order_date)",
    "sets": f"SELECT order_date, {CAST} AS day, region, count(*) FROM orders GROUP BY GROUPING SETS ((order_date, region), ({CAST}))",
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        (data / "orders").mkdir()
        pq.write_table(pa.table({"order_date": [date(2024, 1, 1)], "region": ["eu"]}), data / "orders/a.parquet")
        postgres.execute("CREATE TABLE orders AS SELECT date '2024-01-01' AS order_date, text 'eu' AS region")
        with Cluster(data, "--workers", "1") as cluster:
            for name, sql in STATEMENTS.items():
                expected = postgres.execute(sql).fetchall()
                try:
                    actual = cluster.run_query(sql)
                except psycopg.errors.FeatureNotSupported:
                    continue
                if Counter(actual) != Counter(expected):
                    violations.append(f"{name}: {expected=} {actual=}")
    return violations


run_check(find_violations)
