"""Fails if this bug returns: a statement with many operators on many partitions ends the worker with OutOfMemoryError.

Trigger: a UNION ALL of 500 small aggregations over 5,000 rows, with `sluice.partition_count = 1024`, which every session may set.
There is one client, and one worker of 256 MB. A chain of 60 FULL JOINs on 1,024 partitions ends it too.
Expected: the result, or an explicit error such as 53200, and the worker keeps running.
CONTROL=1 leaves `sluice.partition_count` at 0.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
BRANCH_COUNT, ROW_COUNT, GROUP_COUNT = 500, 5000, 100
OPTIONS = f"-c statement_timeout=25s -c sluice.partition_count={0 if IS_CONTROL else 1024}"
BRANCHES = " UNION ALL ".join(f"SELECT quantity + {index} AS bucket, count(*) FROM items GROUP BY 1" for index in range(BRANCH_COUNT))
SQL = f"SELECT count(*) FROM ({BRANCHES}) buckets"
EXPECTED_ROWS = [(BRANCH_COUNT * GROUP_COUNT,)]


def write_table(data: Path) -> None:
    (data / "items").mkdir()
    pq.write_table(pa.table({"quantity": [index % GROUP_COUNT for index in range(ROW_COUNT)]}), data / "items/0.parquet")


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
