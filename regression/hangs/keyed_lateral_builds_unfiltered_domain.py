"""A subquery that divides, and is correlated by the keys of two tables, does not join them without their filter.

CONTROL=1 multiplies instead of dividing.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 100_000
REGION_COUNT = 4
OPERATOR = "*" if IS_CONTROL else "/"
SUBQUERY = f"""SELECT o.amount {OPERATOR} o.quantity AS unit_price FROM orders o
  WHERE o.user_id = u.id AND o.product_id = p.id"""
EXPECTED_ROWS = {
    f"""SELECT count(*), count(unit_price) FROM users u JOIN products p ON p.region = u.region
  LEFT JOIN LATERAL ({SUBQUERY}) price ON unit_price > 0
  LEFT JOIN regions r ON r.id = u.region WHERE u.login = 5""": [(ROW_COUNT // REGION_COUNT, 1)],
    f"""SELECT count(*) FROM users u JOIN products p ON 0 < ANY ({SUBQUERY}) WHERE u.id = p.id""": [(ROW_COUNT,)],
}


def find_violations() -> list[str]:
    ids = list(range(ROW_COUNT))
    regions = [index % REGION_COUNT for index in ids]
    tables = {
        "users": {"id": ids, "login": ids, "region": regions},
        "products": {"id": ids, "region": regions},
        "regions": {"id": list(range(REGION_COUNT))},
        "orders": {"user_id": ids, "product_id": ids, "amount": [100] * ROW_COUNT, "quantity": [2] * ROW_COUNT},
    }
    violations = []
    with create_temp_directory() as data:
        for name, columns in tables.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "0.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            for sql, expected in EXPECTED_ROWS.items():
                try:
                    actual = connection.execute(sql).fetchall()
                except psycopg.DatabaseError as error:
                    actual = f"{error.sqlstate} {error}"
                if actual != expected:
                    violations.append(f"expected={expected}, actual={actual}: {' '.join(sql.split())}")
    return violations


run_check(find_violations)
