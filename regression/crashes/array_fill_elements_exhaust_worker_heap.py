"""Fails if this bug returns: several calls of array_fill with large results end the worker with OutOfMemoryError.

Trigger: 100 calls of `unnest(array_fill(id, ARRAY[1000000 + n]))` with LIMIT 5. There is one client. The settings are the defaults, apart from
one worker of 256 MB. One of 512 MB ends too.
Expected: the rows, or an explicit error such as 53200, and the worker keeps running.
CONTROL=1 uses arrays of 1,000 elements.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
CALL_COUNT, ROW_COUNT = 100, 1
ELEMENT_COUNT = 1000 if IS_CONTROL else 1_000_000
OPTIONS = "-c statement_timeout=15s"
CALLS = ", ".join(f"unnest(array_fill(id, ARRAY[{ELEMENT_COUNT + index}]))" for index in range(CALL_COUNT))
SQL = f"SELECT {CALLS} FROM users LIMIT 5"
EXPECTED_ROWS = [(0,) * CALL_COUNT] * 5


def write_table(data: Path) -> None:
    (data / "users").mkdir()
    pq.write_table(pa.table({"id": range(ROW_COUNT), "name": [f"user{index}" for index in range(ROW_COUNT)]}), data / "users/0.parquet")


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        write_table(data)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            try:
                with cluster.connect(options=OPTIONS) as connection:
                    actual_rows = connection.execute(SQL).fetchall()
                if actual_rows != EXPECTED_ROWS:
                    violations.append(f"expected={str(EXPECTED_ROWS)[:200]} actual={str(actual_rows)[:200]}")
            except psycopg.Error as error:
                if IS_CONTROL or error.sqlstate not in ACCEPTED_SQLSTATES:
                    violations.append(f"The query failed with sqlstate={error.sqlstate}: {error}")
            for log_path in sorted(cluster.state_directory.glob("*/node.log")):
                if "OutOfMemoryError" in log_path.read_text():
                    violations.insert(0, f"node_id={log_path.parent.name} ended with OutOfMemoryError")
    return violations


run_check(find_violations)
