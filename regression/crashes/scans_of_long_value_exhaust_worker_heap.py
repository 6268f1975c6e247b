"""Fails if this bug returns: concurrent scans of a table with one long string end the worker with OutOfMemoryError.

Trigger: a table of 10,000 log lines, of which one has 10 MB. 60 clients run `SELECT sum(length(message)) ... WHERE line_number >= n` once each.
The settings are the defaults, apart from one worker of 256 MB. max(message) and a top-N do the same. So does one statement with 60 scalar
subqueries, or with a UNION ALL of 60 top-Ns, also on 512 MB.
Expected: each query returns its sum, waits, or fails with an explicit error such as 53200, and the worker keeps running.
CONTROL=1 runs the same queries from one client.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

QUERY_COUNT = int(os.environ.get("QUERY_COUNT", "60"))
MEMORY = os.environ.get("MEMORY", "256MB")
MESSAGES = ["z" * 10_000_000 if index == 4000 else f"line {index}" for index in range(10_000)]
ACCEPTED_SQLSTATES = () if IS_CONTROL else ("53000", "53200", "54000", "57014")


def run_sum(cluster: Cluster, first_line: int) -> str | None:
    expected = sum(map(len, MESSAGES[first_line:]))
    try:
        with cluster.connect(options="-c statement_timeout=15s") as connection:
            actual = connection.execute(f"SELECT sum(length(message)) FROM log_lines WHERE line_number >= {first_line}").fetchone()[0]
    except psycopg.Error as error:
        return None if error.sqlstate in ACCEPTED_SQLSTATES else f"A query failed with sqlstate={error.sqlstate}"
    return None if actual == expected else f"{expected=} {actual=}"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "log_lines").mkdir()
        pq.write_table(pa.table({"line_number": range(len(MESSAGES)), "message": MESSAGES}), data / "log_lines/0.parquet")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
            with ThreadPoolExecutor(1 if IS_CONTROL else QUERY_COUNT) as executor:
                failures = set(executor.map(lambda index: run_sum(cluster, index), range(QUERY_COUNT)))
            return [f"node_id={log_path.parent.name} ended with OutOfMemoryError" for log_path in sorted(cluster.state_directory.glob("*/node.log"))
                    if "OutOfMemoryError" in log_path.read_text()] + [failure for failure in failures if failure]


run_check(find_violations)
