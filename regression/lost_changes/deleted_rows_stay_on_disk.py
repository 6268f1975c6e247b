"""A worker that was away deletes the cached rows of a dropped table, also beside a refused table and one with a missing file.

CONTROL=1 omits both.
"""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from cache_files import LOAD_QUERY, create_unique_columns, has_unique_columns, list_remains
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 300_000
SWEEP_TIMEOUT_SECONDS = 75


def write_table_without_manifest_list(directory: Path) -> None:
    (directory / "metadata").mkdir(parents=True)
    snapshot = {"snapshot-id": 1, "sequence-number": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {"operation": "append"},
                "manifest-list": str(directory / "metadata" / "snap-1.avro")}
    (directory / "metadata" / "v1.metadata.json").write_text(json.dumps({
        "format-version": 2, "table-uuid": "7d0f5c1e-2b7a-4c55-9d7e-0a4f6f1b2c3d", "location": str(directory), "last-sequence-number": 1,
        "last-updated-ms": 1, "last-column-id": 1, "current-schema-id": 0, "default-spec-id": 0, "last-partition-id": 999,
        "schemas": [{"type": "struct", "schema-id": 0, "fields": [{"id": 1, "name": "amount", "required": False, "type": "long"}]}],
        "partition-specs": [{"spec-id": 0, "fields": []}], "default-sort-order-id": 0, "sort-orders": [{"order-id": 0, "fields": []}],
        "current-snapshot-id": 1, "snapshots": [snapshot]}))
    (directory / "metadata" / "version-hint.text").write_text("1")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for name in ("events", "plans"):
            (data / name).mkdir()
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}), data / "events" / "a.parquet")
        pq.write_table(pa.table({"name": ["free"]}), data / "plans" / "a.parquet")
        if not IS_CONTROL:
            (data / "lake" / "_delta_log").mkdir(parents=True)
            write_table_without_manifest_list(data / "abandoned")
        with Cluster(data, "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster:
            if not wait_until(lambda: cluster.run_query(LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 60):
                raise RuntimeError("the columns were not written to the disk tier within 60 s")
            worker = cluster.list_nodes("worker")[0]
            os.kill(worker["pid"], signal.SIGKILL)
            shutil.rmtree(data / "events")
            time.sleep(20)  # The coordinator retains a removed file for 15 s.
            cluster.run_command("restart", "--node", worker["node_id"])
            wait_until(lambda: not list_remains(cluster.state_directory), SWEEP_TIMEOUT_SECONDS)
            return list_remains(cluster.state_directory)


run_check(find_violations)
