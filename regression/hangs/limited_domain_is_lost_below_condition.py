"""A correlated subquery over the rows of a LIMIT is evaluated only for those rows, also in LATERAL or WHERE.

CONTROL=1 selects the same rows with WHERE.
"""

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TOP_USERS = f"(SELECT * FROM users {'WHERE id < 3' if IS_CONTROL else 'ORDER BY id LIMIT 3'}) u"
EXPECTED_ROWS = {
    f"SELECT id, n FROM {TOP_USERS}, LATERAL (SELECT count(*) AS n FROM orders o WHERE o.created < u.created) l":
        [(0, 0), (1, 2), (2, 4)],
    f"SELECT id FROM {TOP_USERS} WHERE (SELECT count(*) FROM orders o WHERE o.created < u.created) > 2": [(2,)],
    f"SELECT id FROM {TOP_USERS} WHERE (SELECT count(*) FROM orders o WHERE o.created < u.code::int) > 1": [(2,)],
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        tables = {"users": "SELECT i AS id, i * 2 AS created, if(i = 9, 'red', i::text) AS code FROM range(100000) r(i)",
                  "orders": "SELECT i AS created FROM range(200000) r(i)"}
        for name, sql in tables.items():
            (data / name).mkdir()
            duckdb.execute(f"COPY ({sql}) TO '{data / name}/a.parquet'")
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            connection = cluster.connect(options="-c statement_timeout=6s")
            for sql, expected in EXPECTED_ROWS.items():
                actual: object
                try:
                    actual = sorted(connection.execute(sql).fetchall())
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error}"
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
