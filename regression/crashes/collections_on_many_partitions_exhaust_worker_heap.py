"""Fails if this bug returns: many collections on many partitions end the worker with OutOfMemoryError.

Trigger: 300 calls of `string_agg(name, 'n' ORDER BY id)` over 5,000 groups of one short row, with `sluice.partition_count = 1024`, which
every session may set. There is one client, and one worker of 256 MB. One of 512 MB ends too.
Expected: the result, or an explicit error such as 53200, and the worker keeps running.
CONTROL=1 leaves `sluice.partition_count` at 0, and uses 30 calls.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
CALL_COUNT, ROW_COUNT = 30 if IS_CONTROL else 300, 5000
OPTIONS = f"-c statement_timeout=25s -c sluice.partition_count={0 if IS_CONTROL else 1024}"
CALLS = ", ".join(f"string_agg(name, '{index}' ORDER BY id) AS result{index}" for index in range(CALL_COUNT))
SQL = f"SELECT {', '.join(f'count(result{index})' for index in range(CALL_COUNT))} FROM (SELECT {CALLS} FROM users GROUP BY id) lists"
EXPECTED_ROWS = [(ROW_COUNT,) * CALL_COUNT]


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
