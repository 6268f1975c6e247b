"""Fails if this bug returns: after a backup from an earlier `cluster start` is unpacked, `cluster stop` leaves all nodes running.

Trigger: the state directory is in a backup, as the default .sluice/cluster is beside secrets/ and config/. The cluster
is stopped and started once, for example to change an option. Later the backup is unpacked in place with tar.
Expected: `cluster stop` ends the nodes, as it does after a backup of the same start is restored, or it fails.
CONTROL=1 takes the backup after the second start.
"""

import os
import signal
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until


def is_node_running(pid: int) -> bool:
    try:
        return b"sluice.pid.file" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1]}), root / "data/events/a.parquet")
        with Cluster(root / "data", "--workers", "0", "--memory", "128MB") as cluster:
            def run_tar(operation: str, *members: str) -> None:
                command = ["tar", operation, "-f", root / "backup.tar", "-C", cluster.state_directory, *members]
                # Status 1 means that a log grew while tar read it.
                assert subprocess.run(command, check=False).returncode <= 1

            run_tar("--create", ".")
            cluster.run_command("stop")
            cluster.run_command("start", *cluster.options)
            if IS_CONTROL:
                run_tar("--create", ".")
            pid = cluster.list_nodes()[0]["pid"]
            try:
                run_tar("--extract")
                try:
                    cluster.run_command("stop")
                except RuntimeError as error:
                    print(error)
                    return []
                if not is_node_running(pid):
                    return []
                rows = cluster.run_query("SELECT count(*) FROM events")
                return [f"cluster stop exited with 0, but the node still answers {rows=}; status={cluster.list_nodes()}"]
            finally:
                if is_node_running(pid):
                    os.kill(pid, signal.SIGKILL)
                    wait_until(lambda: not is_node_running(pid), 30)


run_check(find_violations)
