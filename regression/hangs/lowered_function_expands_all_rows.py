"""A function in FROM runs only for the rows that a selective join keeps, also if its result is compared with the other
table.

CONTROL=1 avoids that comparison.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
TABLES: dict[str, dict] = {
    "users": {"id": range(ROW_COUNT), "name": [f"user-{index}" for index in range(ROW_COUNT)], "score": [1] * ROW_COUNT},
    "orders": {"user_id": range(ROW_COUNT), "region": [index % 4 for index in range(ROW_COUNT)], "created": range(ROW_COUNT)},
}
ONE_ORDER = "users u JOIN orders o ON o.user_id = u.id"
OPERATOR = "<=" if IS_CONTROL else "="
# Each statement has its expected rows, which are PostgreSQL's.
STATEMENTS = [
    (f"SELECT count(*) FROM {ONE_ORDER}, generate_series(1, o.created) g WHERE u.name = 'user-7' AND g {OPERATOR} u.score",
     [(1,)]),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '15s'")
            for sql, expected in STATEMENTS:
                actual: object
                try:
                    actual = connection.execute(sql).fetchall()
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
