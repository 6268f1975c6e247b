"""A view change that a coordinator has refused stays refused after that coordinator's crash, until the files change again.

CONTROL=1 does not kill the coordinator.
"""

import os
import signal
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

STATUS_QUERY = "SELECT version, error_message IS NOT NULL FROM system.configuration WHERE part = 'views'"


def read_view(cluster: Cluster) -> object:
    try:
        return cluster.run_query("SELECT * FROM total")[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def write_view(root: Path, sql: str) -> None:
    (root / "total.sql").write_text(sql)
    (root / "total.sql").rename(root / "config/views/total.sql")


def crash_coordinator(cluster: Cluster) -> None:
    if not IS_CONTROL:
        os.kill(cluster.list_nodes("coordinator")[0]["pid"], signal.SIGKILL)
        assert wait_until(lambda: not cluster.list_nodes("coordinator")[0]["running"], 30)
        cluster.run_command("restart", "--node", "coordinator-1")


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data/events").mkdir(parents=True)
        (root / "config/views").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), root / "data/events/a.parquet")
        write_view(root, "SELECT sum(amount) FROM events")
        with Cluster(root / "data", "--workers", "1", "--threads", "1", "--memory", "256MB", "--shared-config", str(root / "config")) as cluster:
            write_view(root, "SELECT sum(amont) FROM events")
            assert wait_until(lambda: cluster.run_query(STATUS_QUERY)[0][1], 30), "the change was not refused"
            expected = (30, cluster.run_query(STATUS_QUERY))
            for crash_count in (1, 2):
                crash_coordinator(cluster)
                if (actual := (read_view(cluster), cluster.run_query(STATUS_QUERY))) != expected:
                    return [f"{crash_count=} {expected=} {actual=}"]
            write_view(root, "SELECT max(amount) FROM events")
            if not wait_until(lambda: read_view(cluster) == 20, 30):
                return ["the corrected view is not loaded"]
            crash_coordinator(cluster)
            return [] if (actual := read_view(cluster)) == 20 else [f"after the correction and a crash: expected=20 {actual=}"]


run_check(find_violations)
