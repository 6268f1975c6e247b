"""A refused change of views stays refused after a crash, also if it removes a view whose table was dropped.

CONTROL=1 keeps that table.
"""

import json
import os
import shutil
import signal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

STATUS_QUERY = "SELECT version, error_message IS NOT NULL FROM system.configuration WHERE part = 'views'"


def read_view(cluster: Cluster, name: str) -> object:
    try:
        return cluster.run_query(f"SELECT * FROM {name}")[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        for table in ("events", "old_events"):
            (root / "data" / table).mkdir(parents=True)
            pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), root / "data" / table / "a.parquet")
        (views := root / "config/views").mkdir(parents=True)
        (views / "total.sql").write_text("SELECT sum(amount) FROM events")
        (views / "legacy.sql").write_text("SELECT sum(amount) FROM old_events")
        with Cluster(root / "data", "--workers", "1", "--threads", "1", "--memory", "256MB", "--shared-config", str(root / "config")) as cluster:
            if not IS_CONTROL:
                shutil.rmtree(root / "data/old_events")
                assert wait_until(lambda: read_view(cluster, "legacy") == "42P01", 30)
            (root / "total.sql").write_text("SELECT sum(amont) FROM events")
            (root / "total.sql").rename(views / "total.sql")
            (views / "legacy.sql").unlink()
            record = cluster.state_directory / "coordinator-1/refused-views.json"
            assert wait_until(lambda: record.exists() and len(json.loads(record.read_text())["refusedFiles"]) == 1, 30), "no refusal"
            assert wait_until(lambda: cluster.run_query(STATUS_QUERY)[0][1], 30), "the refusal is not reported"
            expected = (30, cluster.run_query(STATUS_QUERY))
            assert read_view(cluster, "total") == 30
            os.kill(cluster.list_nodes("coordinator")[0]["pid"], signal.SIGKILL)
            assert wait_until(lambda: not cluster.list_nodes("coordinator")[0]["running"], 30)
            cluster.run_command("restart", "--node", "coordinator-1")
            actual = (read_view(cluster, "total"), cluster.run_query(STATUS_QUERY))
            return [] if actual == expected else [f"{expected=} {actual=}"]


run_check(find_violations)
