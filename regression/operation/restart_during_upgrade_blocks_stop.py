"""`cluster restart` of a coordinator returns in a half-upgraded cluster, and `cluster stop` does not wait behind it.

The workers of the other protocol version cannot join that coordinator. CONTROL=1 lets the upgrade finish.
"""

import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, SUM_SQL, is_ready, start_upgrade

TIMEOUT_SECONDS = 45


def count_starts(cluster: Cluster, node_id: str) -> int:
    return (cluster.state_directory / node_id / "node.log").read_text().count('"node started"')


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster:
            def start_command(*arguments: str) -> subprocess.Popen:
                return subprocess.Popen([SLUICE, "cluster", *arguments, "--state-directory", cluster.state_directory], env=cluster.env)

            with start_upgrade(cluster, NEXT_VERSION_ENV) as upgrade:
                if not IS_CONTROL:
                    assert wait_until(lambda: count_starts(cluster, "worker-1") == 2, 300), "worker-1 was not replaced"
                    upgrade.terminate()
            cluster.env |= NEXT_VERSION_ENV if IS_CONTROL else {}
            start_count = count_starts(cluster, "coordinator-2")
            processes = {"restart": start_command("restart", "--node", "coordinator-2")}
            try:
                assert wait_until(lambda: count_starts(cluster, "coordinator-2") > start_count and is_ready(cluster, 1), 120)
                with cluster.connect(1) as connection:
                    assert connection.execute(SUM_SQL).fetchall() == [(30,)]
                has_returned = wait_until(lambda: processes["restart"].poll() is not None, TIMEOUT_SECONDS)
                processes["stop"] = start_command("stop")
                wait_until(lambda: all(process.poll() is not None for process in processes.values()), TIMEOUT_SECONDS)
                violations = [] if has_returned else [f"cluster restart still ran {TIMEOUT_SECONDS} s after the coordinator had answered a query"]
                return violations + [f"cluster {verb} has exit_status={process.poll()}" for verb, process in processes.items() if process.poll() != 0]
            finally:
                for process in processes.values():
                    process.kill()
                    process.wait()


run_check(find_violations)
