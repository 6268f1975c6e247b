"""lag(x) IGNORE NULLS over a partition larger than memory reads its spilled blocks in order, and so ends within its
timeout.

CONTROL=1 uses last_value IGNORE NULLS with a frame that ends at the previous row, which has the same result.
"""

import hashlib
import random

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 2_000_000
CALL = ("last_value(status) IGNORE NULLS OVER (ORDER BY event_time ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)"
        if IS_CONTROL else "lag(status) IGNORE NULLS OVER (ORDER BY event_time)")
SQL = f"SELECT count(previous), max(id) FROM (SELECT id, {CALL} AS previous FROM events) e"


def find_violations() -> list[str]:
    times = random.Random(1).sample(range(ROW_COUNT), ROW_COUNT)
    statuses = [None if time % 3 == 2 else hashlib.md5(str(time).encode()).hexdigest() for time in times]
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT), "event_time": times, "status": statuses}),
                       data / "events" / "a.parquet", row_group_size=100_000)
        with Cluster(data, "--workers", "1", "--memory", "128MB") as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '30s'")
            actual: object
            try:
                actual = connection.execute(SQL).fetchall()
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
    expected = [(ROW_COUNT - 1, ROW_COUNT - 1)]
    return [] if actual == expected else [f"expected={expected} actual={actual}"]


run_check(find_violations)
