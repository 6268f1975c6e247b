"""Fails if this bug returns: many sliding window calls on many partitions end the worker with OutOfMemoryError.

Trigger: 300 calls of `max(name) OVER (PARTITION BY account_id ORDER BY id ROWS n PRECEDING)` over 5,000 short rows, with
`sluice.partition_count = 256`, which every session may set. There is one client, and one worker of 256 MB.
1,000 calls on 64 partitions end a worker of 512 MB.
Expected: the result, or an explicit error such as 53200, and the worker keeps running.
CONTROL=1 leaves `sluice.partition_count` at 0.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
CALL_COUNT, ROW_COUNT, ACCOUNT_COUNT = 300, 5000, 1000
OPTIONS = f"-c statement_timeout=25s -c sluice.partition_count={0 if IS_CONTROL else 256}"
CALLS = ", ".join(f"max(name) OVER (PARTITION BY account_id ORDER BY id ROWS {index + 1} PRECEDING) AS result{index}"
                  for index in range(CALL_COUNT))
SQL = f"SELECT {', '.join(f'count(result{index})' for index in range(CALL_COUNT))} FROM (SELECT {CALLS} FROM events) frames"
EXPECTED_ROWS = [(ROW_COUNT,) * CALL_COUNT]


def write_table(data: Path) -> None:
    (data / "events").mkdir()
    ids = range(ROW_COUNT)
    columns = {"id": ids, "account_id": [index % ACCOUNT_COUNT for index in ids], "name": [f"user{index}" for index in ids]}
    pq.write_table(pa.table(columns), data / "events/0.parquet")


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
