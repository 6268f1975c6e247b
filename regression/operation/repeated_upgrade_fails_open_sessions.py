"""Repeating an upgrade that was interrupted during the last coordinator's drain leaves that coordinator its workers.

A session of the draining coordinator sends queries for 20 s of its 40 s. CONTROL=1 does not interrupt the upgrade.
"""

import contextlib
import subprocess
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

OPTIONS = ("--coordinators", "2", "--threads", "1", "--memory", "256MB", "--java-options=-XX:TieredStopAtLevel=1")
SESSION_SECONDS = 20


def list_query_failures(connection: psycopg.Connection) -> list[str]:
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < SESSION_SECONDS:
        try:
            assert connection.execute("SELECT sum(amount) FROM events").fetchall() == [(30,)]
        except psycopg.Error as error:
            return [f"{elapsed_seconds=:.1f} sqlstate={error.sqlstate} {error}"]
        time.sleep(0.1)
    return []


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster, contextlib.ExitStack() as stack:
            def start_upgrade() -> subprocess.Popen:
                command = [SLUICE, "cluster", "upgrade", "--state-directory", cluster.state_directory]
                return stack.enter_context(subprocess.Popen(command, env=cluster.env))

            cluster.env["JAVA_TOOL_OPTIONS"] = "-Dsluice.protocol.version=1000"
            with cluster.connect(1) as connection:
                process = start_upgrade()
                ready_url = f"http://127.0.0.1:{cluster.http_port + 1}/ready"
                assert wait_until(lambda: not requests.get(ready_url, timeout=30).ok, 300), "the drain has not begun"
                if not IS_CONTROL:
                    process.terminate()
                    process.wait()
                    process = start_upgrade()
                violations = list_query_failures(connection)
            return violations + ([] if process.wait() == 0 else [f"cluster upgrade exited with {process.returncode}"])


run_check(find_violations)
