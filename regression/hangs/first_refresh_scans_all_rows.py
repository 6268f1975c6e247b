"""Checks that the first refresh of a recurring query uses stored states after a rewrite of its file, a failover
and a restart. Prints the cost of each first refresh.

ROW_COUNT and MEMORY set the tenant's rows and the workers' memory.
"""

import os
import re
import signal
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = int(os.environ.get("ROW_COUNT", "4000000"))
MEMORY = os.environ.get("MEMORY", "1GB")
GROUP_ROW_COUNT = 125_000
DAY_COUNT = 100
MAX_SCANNED_ROW_COUNT = 1_000_000
QUERY = """SELECT kind, count(*), sum(amount), count(DISTINCT country) FROM events WHERE tenant_id = 1
           AND time >= TIMESTAMP '{0}' AND time < TIMESTAMP '{1}' GROUP BY 1 ORDER BY 1"""


def write_file(directory: Path) -> None:
    """Replaces the table's only file, so that no snapshot has both versions and no merge follows the load."""
    directory.mkdir(exist_ok=True)
    generator = np.random.default_rng(1)
    names = pa.array([f"name-{index}" for index in range(30)])
    schema = pa.schema({"tenant_id": pa.int64(), "time": pa.timestamp("us"), "kind": pa.string(),
                        "country": pa.string(), "amount": pa.int64()})
    with pq.ParquetWriter(directory / ".new", schema, compression="zstd") as writer:
        for start in range(0, ROW_COUNT, GROUP_ROW_COUNT):
            micros = np.arange(start, start + GROUP_ROW_COUNT) * (DAY_COUNT * 86_400_000_000 // ROW_COUNT)
            writer.write_table(pa.table([np.ones(GROUP_ROW_COUNT, np.int64), micros.astype("datetime64[us]"),
                                         names.take(generator.integers(0, 8, GROUP_ROW_COUNT)),
                                         names.take(generator.integers(0, 30, GROUP_ROW_COUNT)),
                                         generator.integers(0, 1 << 50, GROUP_ROW_COUNT)], schema=schema))
    os.rename(directory / ".new", directory / "events.parquet")


def create_query(hour: int) -> str:
    return QUERY.format(np.datetime64(hour * 60, "m"), np.datetime64((hour + 90 * 24) * 60, "m"))


def count_precomputed_rows(worker: dict[str, Any]) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{worker['http_port']}/metrics", timeout=60) as response:
        match = re.search(r"^sluice_precomputed_rows_total\S* (\S+)", response.read().decode(), re.MULTILINE)
    return int(float(match[1])) if match else 0


def wait_for_states(cluster: Cluster, change_table: Callable[[], None] = lambda: None) -> list[str]:
    """Changes the table, and refreshes the query until each worker has precomputed nine tenths of its rows."""
    workers = cluster.list_nodes("worker")
    expected = [count_precomputed_rows(worker) + 0.9 * ROW_COUNT for worker in workers]
    # A worker may precompute the new rows at once, so the counts are read first.
    change_table()
    with cluster.connect() as connection:

        def has_states() -> bool:
            for _ in range(10):
                connection.execute(create_query(0))
            return all(count_precomputed_rows(worker) >= count for worker, count in zip(workers, expected, strict=True))

        if wait_until(has_states, 240 + ROW_COUNT / 100_000):
            return []
    return [f"precomputed rows: expected>={expected}, actual={[count_precomputed_rows(worker) for worker in workers]}"]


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
        write_file(data / "events")
        with Cluster(data, "--memory", MEMORY, "--refresh-interval", "500ms") as cluster:
            violations = wait_for_states(cluster)
            violations += check_refresh(cluster, "a jump of the window", 31)

            violations += wait_for_states(cluster, lambda: write_file(data / "events"))
            violations += check_refresh(cluster, "a rewrite", 67)

            for index, worker in enumerate(cluster.list_nodes("worker")):
                os.kill(worker["pid"], signal.SIGKILL)
                violations += check_refresh(cluster, f"a kill of worker {index}", 101 + 36 * index)
                cluster.run_command("restart", "--node", worker["node_id"])
            violations += check_refresh(cluster, "a restart of both workers", 199)
            return violations


run_check(find_violations)
