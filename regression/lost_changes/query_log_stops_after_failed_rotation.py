"""The query log continues after a rotation that could not create its new file.

The state directory is a tmpfs without free inodes, in a private mount namespace. CONTROL=1 leaves free inodes.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

QUERY_COUNT = 20
ROTATION_BYTES = 128 << 20


def run_queries(cluster: Cluster, label: str) -> None:
    with cluster.connect() as connection:
        for _ in range(QUERY_COUNT):
            connection.execute(f"SELECT count(*) AS {label} FROM events")
    time.sleep(2)


def find_violations() -> list[str]:
    with create_temp_directory() as root, contextlib.ExitStack() as stack:
        (root / "data" / "events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1]}), root / "data" / "events" / "0.parquet")
        cluster = Cluster(root / "data", "--workers", "0", "--memory", "128MB", "--query-log", "true")
        disk = cluster.state_directory / "node-1"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,nr_inodes=64", "tmpfs", disk], check=True)
        stack.callback(cluster.__exit__)
        stack.callback(subprocess.run, ["umount", "--lazy", disk], check=False)
        (disk / "queries.jsonl").write_bytes(b"{}\n" * ((ROTATION_BYTES - 1000) // 3))
        with cluster:
            with contextlib.suppress(OSError):
                for index in () if IS_CONTROL else itertools.count():
                    (disk / f"filler-{index}").touch()
            run_queries(cluster, "while_full")
            for path in disk.glob("filler-*"):
                path.unlink()
            run_queries(cluster, "after_cleanup")
            paths = sorted(disk.glob("queries.jsonl*"))
            line_count = sum(path.read_bytes().count(b"after_cleanup") for path in paths)
            problems = [line for line in (disk / "node.log").read_text().splitlines() if "query log" in line]
            return [f"line_count={line_count} of {QUERY_COUNT}, files={[path.name for path in paths]}, messages={problems}"] * (line_count != QUERY_COUNT)


run_check(find_violations)
