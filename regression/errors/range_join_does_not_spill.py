"""A range join whose right input and index exceed memory spills.

CONTROL=1 gives the worker 1 GB.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 2_000_000
SQL = "SELECT count(*) FROM events a JOIN events b ON a.id BETWEEN b.id AND b.id + 1"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT)}), data / "events" / "a.parquet")
        with Cluster(data, "--workers", "1", "--memory", "1GB" if IS_CONTROL else "128MB") as cluster:
            actual: object
            try:
                actual = cluster.run_query(SQL)
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
    expected = [(2 * ROW_COUNT - 1,)]
    return [] if actual == expected else [f"expected={expected} actual={actual}"]


run_check(find_violations)
