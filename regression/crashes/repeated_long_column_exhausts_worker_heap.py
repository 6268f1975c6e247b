"""Fails if this bug returns: a select list that repeats a column with one long value ends the worker with OutOfMemoryError.

Trigger: `SELECT body AS copy0, ..., body AS copy1199 FROM documents`, over 2,000 rows, of which one has 1 MB. There is one client. The settings
are the defaults, apart from one worker of 1 GB. On 256 MB, 300 copies of 1 MB do the same, also with ORDER BY.
Expected: SQLSTATE 53200 or 54000, as when the long row is alone in its batch, and the worker keeps running.
CONTROL=1 gives that row 100 bytes.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ACCEPTED_SQLSTATES = ("53000", "53200", "54000", "54001", "57014")
COPY_COUNT = 1200
BODIES = ["z" * (100 if IS_CONTROL else 1_000_000) if index == 100 else f"line {index}" for index in range(2000)]
OPTIONS = "-c statement_timeout=10s"
SQL = f"SELECT {', '.join(f'body AS copy{index}' for index in range(COPY_COUNT))} FROM documents"
EXPECTED_ROWS = [(body,) * COPY_COUNT for body in BODIES]


def write_table(data: Path) -> None:
    (data / "documents").mkdir()
    pq.write_table(pa.table({"body": BODIES}), data / "documents/0.parquet")


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        write_table(data)
        with Cluster(data, "--workers", "1", "--memory", "1GB") as cluster:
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
