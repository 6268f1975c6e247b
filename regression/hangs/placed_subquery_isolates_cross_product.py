"""A star join has no cross product of its dimensions if a condition combines two of them with a subquery.

CONTROL=1 lists orders second.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 100_000
TABLES: dict[str, dict] = {
    "users": {"id": range(ROW_COUNT), "discount": [1] * ROW_COUNT},
    "products": {"id": range(ROW_COUNT), "price": [10] * ROW_COUNT},
    "orders": {"user_id": range(ROW_COUNT), "product_id": range(ROW_COUNT), "amount": [8] * ROW_COUNT, "quantity": [2] * ROW_COUNT},
    "settings": {"factor": [2]},
}
FROM_LIST = "users u, orders o, products p" if IS_CONTROL else "users u, products p, orders o"
JOINED = f"SELECT count(*) FROM {FROM_LIST} WHERE o.user_id = u.id AND o.product_id = p.id"
# Each statement has its expected rows, which are PostgreSQL's.
STATEMENTS = [
    (f"{JOINED} AND p.price / o.quantity > 1 AND p.price - u.discount > (SELECT factor FROM settings)",
     [(ROW_COUNT,)]),
    (f"{JOINED} AND o.amount = p.price - u.discount * (SELECT factor FROM settings)",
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
