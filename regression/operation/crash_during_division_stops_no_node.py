"""If a node dies while `cluster upgrade` divides the units, the command restarts no node and leaves no halves.

The second half's worker dies in one round, and its coordinator in the other. CONTROL=1 pauses them instead.
"""

import os
import signal
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

MAX_ATTEMPT_COUNT = 3


def check_crash(cluster: Cluster, node_id: str) -> list[str] | None:
    """Returns None if the division ended before the command could be paused."""
    nodes = {node["node_id"]: node["pid"] for node in cluster.list_nodes()}
    command = [SLUICE, "cluster", "upgrade", "--state-directory", cluster.state_directory, "--ready-timeout", "60s"]
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert any("giving each unit" in line for line in process.stdout)
        process.send_signal(signal.SIGSTOP)
        is_late = (cluster.state_directory / "upgrading").exists()
        if not is_late:
            os.kill(nodes[node_id], signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        process.send_signal(signal.SIGCONT)
        print(output := process.stdout.read())
    if is_late:
        return None
    violations = [f"{node_id=}: the failed upgrade has left {path=}" for path in cluster.state_directory.rglob("upgrad*")]
    if process.returncode == 0 or "restarting" in output:
        violations.append(f"{node_id=}: the upgrade has continued, and exited with {process.returncode}")
    cluster.run_command("restart", "--node", node_id)
    return violations


def check_crash_with_retries(cluster: Cluster, node_id: str) -> list[str]:
    for _ in range(MAX_ATTEMPT_COUNT):
        if (violations := check_crash(cluster, node_id)) is not None:
            return violations
    raise RuntimeError(f"the command was paused too late in attempt_count={MAX_ATTEMPT_COUNT}")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": list(range(100)) * 100, "amount": [1] * 10_000}), data / "events/a.parquet")
        with Cluster(data, "--coordinators", "2", "--threads", "1", "--memory", "256MB", "--java-options=-XX:TieredStopAtLevel=1") as cluster:
            assert cluster.run_query("SELECT sum(amount) FROM events") == [(10_000,)]
            return check_crash_with_retries(cluster, "worker-2") + check_crash_with_retries(cluster, "coordinator-2")


run_check(find_violations)
