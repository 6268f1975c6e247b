"""A retry without subqueries keeps the key of a join, so a data error is reported in about the time of the join.

CONTROL=1 writes the subquery's value as a literal.
"""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 500_000
TIMEOUT_SECONDS = 60
DEFAULT_SQL = "1" if IS_CONTROL else "(SELECT id FROM settings WHERE name = 'default')"
SQL = f"SELECT count(*) / sum(o.refund) FROM orders o JOIN customers c ON c.id = coalesce(o.customer_id, {DEFAULT_SQL})"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        tables = {"orders": {"customer_id": range(ROW_COUNT), "refund": [0] * ROW_COUNT}, "customers": {"id": range(ROW_COUNT)},
                  "settings": {"id": [1], "name": ["default"]}}
        for name, columns in tables.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "0.parquet")
        with Cluster(data, "--memory", "512MB") as cluster, cluster.connect() as connection:
            connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
            start_seconds, sqlstate = time.monotonic(), None
            try:
                connection.execute(SQL)
            except psycopg.Error as error:
                sqlstate = error.sqlstate
            outcome = f"{sqlstate=} elapsed_seconds={time.monotonic() - start_seconds:.1f}"
            print(outcome)
            return [] if sqlstate == "22012" else [f"expected 22012, actual {outcome}"]


run_check(find_violations)
