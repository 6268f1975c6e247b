"""A correlated IN whose select list has a cast is a hash join on that value.

CONTROL=1 selects an integer column.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 100_000
TABLES: dict[str, dict] = {
    "users": {"id": range(ROW_COUNT), "region": [index % 4 for index in range(ROW_COUNT)], "created": range(ROW_COUNT)},
    "events": {"user_id": range(ROW_COUNT), "reference": [str(index) for index in range(ROW_COUNT)],
               "region": [index % 4 for index in range(ROW_COUNT)], "created": range(1, ROW_COUNT + 1)},
}
VALUE = "e.user_id" if IS_CONTROL else "e.reference::bigint"
# Each statement has its expected rows, which are PostgreSQL's.
STATEMENTS = [
    (f"SELECT count(*) FROM users u WHERE id IN (SELECT {VALUE} FROM events e WHERE e.created > u.created)",
     [(ROW_COUNT,)]),
    (f"SELECT count(*) FROM users u WHERE id IN (SELECT {VALUE} FROM events e WHERE e.region = u.region AND e.created > u.created)",
     [(ROW_COUNT,)]),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '8s'")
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
