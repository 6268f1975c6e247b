"""`cluster stop` does not wait for the drain of a concurrent `cluster restart`, which a stalled client prolongs by 4 minutes.

CONTROL=1 runs no restart.
"""

import contextlib
import subprocess
import urllib.error
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

STOP_TIMEOUT_SECONDS = 90


def is_ready(cluster: Cluster) -> bool:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/ready", timeout=10):
            return True
    except urllib.error.HTTPError:
        return False


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"event_id": range(450_000)}), data / "events" / "a.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB", "--stalled-drain-timeout", "4min") as cluster:
            state_option = f"--state-directory={cluster.state_directory}"
            with contextlib.ExitStack() as stack:
                connection = cluster.connect()
                rows = connection.cursor().stream("SELECT event_id, repeat('x', 2000) FROM events")
                next(rows)
                if not IS_CONTROL:
                    stack.enter_context(subprocess.Popen([SLUICE, "cluster", "restart", state_option, "--node", "coordinator-1"]))
                    assert wait_until(lambda: not is_ready(cluster), 60), "the drain has not begun"
                stop = stack.enter_context(subprocess.Popen([SLUICE, "cluster", "stop", state_option]))
                has_ended = wait_until(lambda: stop.poll() is not None, STOP_TIMEOUT_SECONDS)
                with contextlib.suppress(psycopg.Error):
                    rows.close()
                connection.close()
            if not has_ended:
                return [f"cluster stop has not ended after {STOP_TIMEOUT_SECONDS=}"]
            nodes = cluster.list_nodes()
            return [f"{stop.returncode=} {nodes=}"] if stop.returncode != 0 or nodes else []


run_check(find_violations)
