"""Steps of the scripts that interrupt `cluster upgrade`. A system property gives the same build another protocol version."""

import subprocess
import time

import psycopg
import requests
from harness import SLUICE, Cluster

OPTIONS = ("--coordinators", "2", "--threads", "1", "--memory", "256MB", "--java-options=-XX:TieredStopAtLevel=1")
NEXT_VERSION_ENV = {"JAVA_TOOL_OPTIONS": "-Dsluice.protocol.version=1000"}
SUM_SQL = "SELECT sum(amount) FROM events"


def start_upgrade(cluster: Cluster, env: dict[str, str]) -> subprocess.Popen:
    return subprocess.Popen([SLUICE, "cluster", "upgrade", "--state-directory", cluster.state_directory], env=cluster.env | env)


def is_ready(cluster: Cluster, coordinator_index: int) -> bool:
    try:
        return requests.get(f"http://127.0.0.1:{cluster.http_port + coordinator_index}/ready", timeout=30).ok
    except requests.ConnectionError:
        return False


def list_query_failures(connection: psycopg.Connection, expected_sum: int, duration_seconds: float) -> list[str]:
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < duration_seconds:
        try:
            assert connection.execute(SUM_SQL).fetchall() == [(expected_sum,)]
        except psycopg.Error as error:
            return [f"{elapsed_seconds=:.1f} sqlstate={error.sqlstate} {error}"]
        time.sleep(0.1)
    return []


def check_exit_status(process: subprocess.Popen) -> list[str]:
    return [] if process.wait() == 0 else [f"cluster upgrade exited with {process.returncode}"]
