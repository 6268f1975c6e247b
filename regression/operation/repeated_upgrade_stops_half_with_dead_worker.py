"""A repeated upgrade begins with the half that does not serve, also if the serving half has lost one of its two workers.

The upgrade is interrupted during the second coordinator's drain. CONTROL=1 kills no worker.
"""

import os
import signal

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, SUM_SQL, check_exit_status, is_ready, start_upgrade


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS, "--workers", "4") as cluster:
            # The session prolongs the drain until the command has ended.
            with cluster.connect(1), start_upgrade(cluster, NEXT_VERSION_ENV) as process:
                assert wait_until(lambda: (cluster.state_directory / "coordinator-2/rolling").exists() and not is_ready(cluster, 1), 300)
                process.terminate()
            if not IS_CONTROL:
                os.kill(cluster.list_nodes("worker")[0]["pid"], signal.SIGKILL)
            assert cluster.run_query(SUM_SQL) == [(30,)]
            assert wait_until(lambda: is_ready(cluster, 0), 120)
            pid_path = cluster.state_directory / "worker-2/pid"
            serving_pid = int(pid_path.read_text())
            with start_upgrade(cluster, NEXT_VERSION_ENV) as process:
                has_other_half = False
                while process.poll() is None and os.path.exists(f"/proc/{serving_pid}"):
                    has_other_half |= wait_until(lambda: is_ready(cluster, 1), 0.2)
                violations = check_exit_status(process)
            return violations + ([] if has_other_half else ["the last serving worker was stopped before the other half was ready"])


run_check(find_violations)
