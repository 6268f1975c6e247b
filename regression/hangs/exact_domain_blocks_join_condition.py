"""A comma join before a lateral subquery keeps the key that a later WHERE gives it.

CONTROL=1 correlates the subquery by an equality, which needs no domain.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 100_000
TABLES: dict[str, dict] = {
    "users": {"id": range(ROW_COUNT), "region": [index % 4 for index in range(ROW_COUNT)], "score": [5] * ROW_COUNT},
    "orders": {"id": range(ROW_COUNT), "user_id": range(ROW_COUNT), "region": [index % 4 for index in range(ROW_COUNT)]},
    "tiers": {"minimum": [5, 10]},
    "settings": {"factor": [2]},
}
OPERATOR = "=" if IS_CONTROL else "<="
TIER = f"(SELECT count(*) AS tier FROM tiers t WHERE t.minimum {OPERATOR} u.score)"
# Each statement has its expected rows, which are PostgreSQL's.
STATEMENTS = [
    (f"SELECT sum(tier * factor) FROM users u, orders o, LATERAL {TIER} l, settings WHERE o.user_id = u.id",
     [(2 * ROW_COUNT,)]),
    (f"SELECT total FROM (SELECT o.id, sum({TIER}) AS total FROM users u JOIN orders o USING (region) GROUP BY o.id) v WHERE id = 5",
     [(ROW_COUNT // 4,)]),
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
