"""Checks that the first refresh of a recurring query uses stored states after a rewrite of its files, a failover
and a restart. Prints the cost of each first refresh.

ROW_COUNT and MEMORY set the tenant's rows and the workers' memory.
"""

import os
import re
import signal
import time
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check

ROW_COUNT = int(os.environ.get("ROW_COUNT", "4000000"))
MEMORY = os.environ.get("MEMORY", "1GB")
FILE_ROW_COUNT = 2_000_000
DAY_COUNT = 100
MAX_SCANNED_ROW_COUNT = 1_000_000
QUERY = """SELECT kind, count(*), sum(amount), count(DISTINCT country) FROM events WHERE tenant_id = 1
           AND time >= TIMESTAMP '{0}' AND time < TIMESTAMP '{1}' GROUP BY 1 ORDER BY 1"""


def write_files(directory: Path, prefix: str) -> None:
    directory.mkdir(exist_ok=True)
    generator = np.random.default_rng(1)
    for start in range(0, ROW_COUNT, FILE_ROW_COUNT):
        micros = np.arange(start, start + FILE_ROW_COUNT) * (DAY_COUNT * 86_400_000_000 // ROW_COUNT)
        names = pa.array([f"name-{index}" for index in range(30)])
        table = pa.table({"tenant_id": np.ones(FILE_ROW_COUNT, np.int64), "time": micros.astype("datetime64[us]"),
                          "kind": names.take(generator.integers(0, 8, FILE_ROW_COUNT)),
                          "country": names.take(generator.integers(0, 30, FILE_ROW_COUNT)),
                          "amount": generator.integers(0, 1 << 50, FILE_ROW_COUNT)})
        pq.write_table(table, directory / ".new", compression="zstd", row_group_size=125_000)
        os.rename(directory / ".new", directory / f"{prefix}-{start:012}.parquet")


def create_query(hour: int) -> str:
    return QUERY.format(np.datetime64(hour * 60, "m"), np.datetime64((hour + 90 * 24) * 60, "m"))


def wait_for_states(cluster: Cluster) -> None:
    """Refreshes the query until both workers have states, and have stored no more for 6 s."""
    sizes, change_time, deadline = [], time.monotonic(), time.monotonic() + 30 + ROW_COUNT / 400_000
    with cluster.connect() as connection:
        while time.monotonic() < deadline and (not all(sizes) or time.monotonic() - change_time < 6):
            connection.execute(create_query(0))
            time.sleep(0.02)
            current = [sum(path.stat().st_size for path in directory.iterdir())
                       for directory in sorted(cluster.state_directory.glob("worker*/cache/states"))]
            if current != sizes:
                sizes, change_time = current, time.monotonic()


def check_refresh(cluster: Cluster, event: str, hour: int) -> list[str]:
    """Runs the query over a window that no earlier query had."""
    sql = create_query(hour)
    with cluster.connect() as connection:
        summary = connection.execute("EXPLAIN ANALYZE " + sql).fetchall()[-1][0]
        print(f"after {event}: {summary}", flush=True)
        actual = connection.execute(sql).fetchall()
        expected = compute_expected(connection, sql)
    match = re.search(r"scanned_rows=(\d+)", summary)
    violations = [] if actual == expected else [f"after {event}: expected={expected}, actual={actual}"]
    if not match or int(match[1]) > MAX_SCANNED_ROW_COUNT:
        violations.append(f"after {event}: expected scanned_rows<={MAX_SCANNED_ROW_COUNT} in {summary}")
    return violations


def compute_expected(connection: psycopg.Connection, sql: str) -> list[tuple]:
    connection.execute("SET sluice.reuse_partial_results = off")
    return connection.execute(sql).fetchall()


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        write_files(data / "events", "old")
        with Cluster(data, "--memory", MEMORY, "--refresh-interval", "500ms") as cluster:
            wait_for_states(cluster)
            violations = check_refresh(cluster, "a jump of the window", 31)

            write_files(data / "events", "new")
            for path in data.glob("events/old-*"):
                path.unlink()
            wait_for_states(cluster)
            violations += check_refresh(cluster, "a rewrite", 67)

            for index, worker in enumerate(cluster.list_nodes("worker")):
                os.kill(worker["pid"], signal.SIGKILL)
                violations += check_refresh(cluster, f"a kill of worker {index}", 101 + 36 * index)
                cluster.run_command("restart", "--node", worker["node_id"])
            violations += check_refresh(cluster, "a restart of both workers", 199)
            return violations


run_check(find_violations)
