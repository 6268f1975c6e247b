"""A correlated subquery with an inequality runs only for the rows that a selective join keeps, also if the join has a
cast or a division.

CONTROL=1 joins without them.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
TABLES: dict[str, dict] = {
    "users": {"id": range(1_000), "minimum": [0] * 1_000},
    "orders": {"user_id": range(ROW_COUNT),
               "amount": range(ROW_COUNT), "quantity": [2] * ROW_COUNT, "created": range(ROW_COUNT)},
}
PRICE = "o.amount" if IS_CONTROL else "o.amount / o.quantity"
ABOVE_AVERAGE = "o.amount > (SELECT avg(amount) FROM orders p WHERE p.created < o.created)"
# Each statement has its expected rows, which are PostgreSQL's.
STATEMENTS = [
    (f"SELECT count(*) FROM users u JOIN orders o ON o.user_id = u.id AND {PRICE} > u.minimum WHERE u.id = 7 AND {ABOVE_AVERAGE}",
     [(1,)]),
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
