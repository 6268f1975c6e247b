"""The rollback of an interrupted upgrade that had replaced a crashed coordinator early leaves no session without a worker.

CONTROL=1 kills no coordinator.
"""

import os
import signal
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, check_exit_status, is_ready, list_query_failures, start_upgrade


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster:
            state = cluster.state_directory
            pid = int((state / "coordinator-2/pid").read_text())
            with cluster.connect(0), start_upgrade(cluster, NEXT_VERSION_ENV) as upgrade:
                assert wait_until((state / "worker-1/rolling").exists, 300), "the drain of worker-1 has not begun"
                if not IS_CONTROL:
                    os.kill(pid, signal.SIGKILL)
                assert wait_until((state / "coordinator-1/rolling").exists, 300), "the drain of coordinator-1 has not begun"
                time.sleep(1)
                upgrade.kill()
            if not is_ready(cluster, 1):
                print("coordinator-2 does not serve before the rollback")
                return check_exit_status(start_upgrade(cluster, {}))
            with cluster.connect(1) as connection:
                assert not list_query_failures(connection, 30, 2)
                rollback = start_upgrade(cluster, {})
                violations = list_query_failures(connection, 30, 20)
            return violations + check_exit_status(rollback)


run_check(find_violations)
