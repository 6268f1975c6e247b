"""`cluster restart` of a coordinator returns in a half-upgraded cluster in which only workers of the other version run.

Both nodes of the first half crash after their upgrade. CONTROL=1 kills only the coordinator.
"""

import os
import signal
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, start_upgrade

TIMEOUT_SECONDS = 45


def count_starts(cluster: Cluster, node_id: str) -> int:
    return (cluster.state_directory / node_id / "node.log").read_text().count('"node started"')


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster:
            with start_upgrade(cluster, NEXT_VERSION_ENV) as upgrade:
                assert wait_until(lambda: count_starts(cluster, "coordinator-1") == 2, 300), "coordinator-1 was not replaced"
                for node_id in ["coordinator-1"] if IS_CONTROL else ["coordinator-1", "worker-1"]:
                    os.kill(int((cluster.state_directory / node_id / "pid").read_text()), signal.SIGKILL)
            assert upgrade.returncode != 0
            command = [SLUICE, "cluster", "restart", "--node", "coordinator-1", "--state-directory", cluster.state_directory]
            with subprocess.Popen(command, env=cluster.env | NEXT_VERSION_ENV) as restart:
                assert wait_until(lambda: count_starts(cluster, "coordinator-1") == 3, 120), "coordinator-1 has not started"
                has_returned = wait_until(lambda: restart.poll() is not None, TIMEOUT_SECONDS)
                restart.kill()
            return [] if has_returned else [f"cluster restart still ran {TIMEOUT_SECONDS} s after the coordinator had started"]


run_check(find_violations)
