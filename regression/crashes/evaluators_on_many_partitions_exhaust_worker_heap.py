"""Fails if this bug returns: a generated filter above an aggregation on many partitions ends the worker with OutOfMemoryError.

Trigger: 1,500 terms `row_count + id = row_count * n`, joined by OR, over 5,000 groups, with `sluice.partition_count = 1024`, which every
session may set. There is one client, and one worker of 256 MB. 500 calls of to_char in place of the terms do the same.
Expected: the result, or an explicit error such as 53200, and the worker keeps running without its heap guard.
CONTROL=1 leaves `sluice.partition_count` at 0.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
TERM_COUNT, ROW_COUNT = 1500, 5000
OPTIONS = f"-c statement_timeout=25s -c sluice.partition_count={0 if IS_CONTROL else 1024}"
TERMS = " OR ".join(f"row_count + id = row_count * {factor}" for factor in range(TERM_COUNT))
SQL = f"SELECT count(*) FROM (SELECT id, count(*) AS row_count FROM users GROUP BY id) counts WHERE {TERMS}"
EXPECTED_ROWS = [(TERM_COUNT - 1,)]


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
                if "Failed an attempt" in log_path.read_text():
                    violations.append(f"node_id={log_path.parent.name} has needed its heap guard")
    return violations


run_check(find_violations)
