"""A worker that restarts after --data was replaced still shares the coordinator's files, so no file is hashed and no
query fails.

--data is a symbolic link that is replaced; REPLACEMENT=rename replaces the directory itself. The files are sparse,
on a tmpfs in a private mount namespace.

CONTROL=1 replaces nothing.
"""

import collections
import contextlib
import io
import os
import subprocess
import sys
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

TENANT_COUNT, ROW_COUNT, FILE_BYTES = 8, 1000, 25 << 30
USES_RENAME = os.environ.get("REPLACEMENT") == "rename"


def write_table(directory: Path) -> None:
    """Writes files with a hole before the footer, which stands for columns that no query reads."""
    (directory / "events").mkdir(parents=True)
    for tenant_id in range(TENANT_COUNT):
        buffer = io.BytesIO()
        pq.write_table(pa.table({"tenant_id": [tenant_id] * ROW_COUNT, "amount": [1] * ROW_COUNT}), buffer)
        content = buffer.getvalue()
        footer_offset = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        with open(directory / "events" / f"{tenant_id}.parquet", "wb") as file:
            file.write(content[:footer_offset])
            file.seek(FILE_BYTES)
            file.write(content[footer_offset:])


def count_outcomes(cluster: Cluster, duration_seconds: float) -> collections.Counter:
    outcomes, deadline = collections.Counter(), time.monotonic() + duration_seconds
    with cluster.connect() as connection:
        while time.monotonic() < deadline:
            try:
                rows = connection.execute(f"SELECT sum(amount) FROM events WHERE tenant_id = {outcomes.total() % TENANT_COUNT}").fetchall()
                outcomes["correct" if rows == [(ROW_COUNT,)] else f"rows={rows}"] += 1
            except psycopg.Error as error:
                outcomes[f"sqlstate={error.sqlstate}"] += 1
            time.sleep(0.1)
    return outcomes


def find_violations() -> list[str]:
    with create_temp_directory() as root, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", str(root)], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", str(root)], check=True)
        data = root / "current"
        write_table(data if USES_RENAME else root / "first")
        write_table(root / "second")
        if not USES_RENAME:
            data.symlink_to("first")
            (root / "next").symlink_to("second")
        cluster = stack.enter_context(Cluster(data, "--memory", "256MB", "--refresh-interval", "1s", "--max-staleness", "3s"))
        if not IS_CONTROL:
            if USES_RENAME:
                data.rename(root / "first")
            (root / ("second" if USES_RENAME else "next")).rename(data)
        time.sleep(3)
        outcomes = count_outcomes(cluster, 3)
        assert set(outcomes) == {"correct"}, f"before the restart: outcomes={outcomes}"
        cluster.run_command("restart", "--node", "worker-2")
        outcomes = count_outcomes(cluster, 15)
        print("hashes all files:", "own copy" in (cluster.state_directory / "coordinator-1" / "node.log").read_text())
        return [] if set(outcomes) == {"correct"} else [f"after the restart of a worker: expected=no error actual={dict(outcomes)}"]


run_check(find_violations)
