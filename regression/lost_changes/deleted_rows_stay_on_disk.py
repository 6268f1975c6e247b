"""A worker that was away deletes the cached rows of a dropped table, also beside a table that Sluice refuses.

CONTROL=1 omits the refused table.
"""

import os
import shutil
import signal
import time
import random
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 300_000
MARKER = "deleted-customer-"
SWEEP_TIMEOUT_SECONDS = 75


def count_stored_values(state_directory: Path) -> int:
    value_count = 0
    for path in state_directory.glob("*/cache/**/*.segment"):
        try:
            value_count += path.read_bytes().count(MARKER.encode())
        except FileNotFoundError:
            continue
    return value_count


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for name in ("events", "plans"):
            (data / name).mkdir()
        # The random bytes keep the column uncompressed, so that every stored value shows the marker.
        generator = random.Random(1)
        tokens = [MARKER.encode() + generator.randbytes(64) for _ in range(ROW_COUNT)]
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "token": tokens}), data / "events" / "a.parquet")
        pq.write_table(pa.table({"name": ["free"]}), data / "plans" / "a.parquet")
        if not IS_CONTROL:
            (data / "lake" / "_delta_log").mkdir(parents=True)
        with Cluster(data, "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster:

            def is_stored() -> bool:
                cluster.run_query("SELECT max(length(token)) FROM events WHERE tenant_id = 1")
                return count_stored_values(cluster.state_directory) >= ROW_COUNT

            if not wait_until(is_stored, 60):
                raise RuntimeError("the column was not written to the disk tier within 60 s")
            worker = cluster.list_nodes("worker")[0]
            os.kill(worker["pid"], signal.SIGKILL)
            shutil.rmtree(data / "events")
            time.sleep(20)  # The coordinator retains a removed file for 15 s.
            cluster.run_command("restart", "--node", worker["node_id"])
            if wait_until(lambda: count_stored_values(cluster.state_directory) == 0, SWEEP_TIMEOUT_SECONDS):
                return []
            return [f"dropped values on disk: expected=0 actual={count_stored_values(cluster.state_directory)}"]


run_check(find_violations)
