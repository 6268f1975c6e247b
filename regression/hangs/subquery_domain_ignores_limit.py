"""A correlated subquery over 3 outer rows is evaluated 3 times, and not for each row of their table.

CONTROL=1 selects the same 3 rows with WHERE.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
TABLES = {"orders": {"id": range(ROW_COUNT), "total": range(ROW_COUNT)}, "flagged": {"id": range(3)}}
SUBQUERY_SQL = "(SELECT count(*) FROM orders other WHERE other.total > o.total)"
SELECT_SQL = f"SELECT id, {SUBQUERY_SQL} FROM"
CONTROL_SOURCE = "orders o WHERE id < 3"
SOURCES = {
    "LIMIT in FROM": "(SELECT * FROM orders ORDER BY id LIMIT 3) o",
    "join with 3 rows": "orders o JOIN flagged USING (id)",
    "LIMIT of the statement": "orders o ORDER BY id LIMIT 3",
}
EXPECTED = [(index, ROW_COUNT - 1 - index) for index in range(3)]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            for name, source in SOURCES.items():
                actual: object
                try:
                    actual = sorted(connection.execute(f"{SELECT_SQL} {CONTROL_SOURCE if IS_CONTROL else source}"))
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != EXPECTED:
                    violations.append(f"{name}: expected={EXPECTED} actual={actual}")
            guarded_sql = f"""SELECT max(CASE WHEN id < 3 THEN {SUBQUERY_SQL} END)
                FROM {CONTROL_SOURCE if IS_CONTROL else 'orders o'}"""
            try:
                actual = connection.execute(guarded_sql).fetchall()
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != [(ROW_COUNT - 1,)]:
                violations.append(f"CASE: expected={ROW_COUNT - 1} actual={actual}")
    return violations


run_check(find_violations)
