"""`cluster upgrade` does not stop the only running coordinator after the other has crashed, and completes.

CONTROL=1 kills no coordinator.
"""

import os
import signal
import subprocess
import threading
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, check_exit_status, start_upgrade

SESSION_SECONDS = 20


def accepts_login(cluster: Cluster, coordinator_index: int) -> bool:
    try:
        cluster.connect(coordinator_index, connect_timeout=20).close()
        return True
    except psycopg.OperationalError:
        return False


def list_outages(cluster: Cluster, process: subprocess.Popen) -> list[str]:
    """Keeps a session open, which prolongs a drain, and reports if no coordinator accepts logins while `process` runs."""
    threading.Timer(SESSION_SECONDS, cluster.connect(0).close).start()
    while process.poll() is None:
        if not any(accepts_login(cluster, index) for index in (0, 1, 0)):
            return [f"no coordinator accepted a login; exit_status={process.wait()}"]
        time.sleep(0.1)
    return []


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster:
            pid = cluster.list_nodes("coordinator")[1]["pid"]
            with start_upgrade(cluster, NEXT_VERSION_ENV) as process:
                assert wait_until((cluster.state_directory / "worker-1/rolling").exists, 300), "the drain has not begun"
                if not IS_CONTROL:
                    os.kill(pid, signal.SIGKILL)
                return list_outages(cluster, process) + check_exit_status(process)


run_check(find_violations)
