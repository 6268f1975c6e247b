"""A join of 200,000 rows keeps its key if that has a subquery, or is an element of an unnested array.

CONTROL=1 joins on plain columns.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
TABLES = {
    "users": {"id": range(ROW_COUNT)},
    "orders": {"id": range(1, ROW_COUNT + 1), "user_id": range(ROW_COUNT),
               "user_ids": [[index] for index in range(ROW_COUNT)]},
    "settings": {"first_id": [1]},
}
SOURCES = ["users u JOIN orders o ON u.id = o.user_id"] if IS_CONTROL else [
    "users u JOIN orders o ON u.id = o.id - (SELECT first_id FROM settings)",
    "users u LEFT JOIN orders o ON u.id = o.id - (SELECT first_id FROM settings)",
    "users u, orders o WHERE u.id = o.id - (SELECT min(first_id) FROM settings)",
    "users u JOIN orders o ON o.id = (SELECT id FROM orders WHERE user_id = u.id ORDER BY id DESC LIMIT 1)",
    "users u, orders o, unnest(o.user_ids) AS element WHERE u.id = element",
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '20s'")
            for source in SOURCES:
                actual: object
                try:
                    actual = connection.execute(f"SELECT count(o.id) FROM {source}").fetchall()
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != [(ROW_COUNT,)]:
                    violations.append(f"{source}: expected={ROW_COUNT} actual={actual}")
    return violations


run_check(find_violations)
