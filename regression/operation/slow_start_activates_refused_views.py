"""A refused change of views stays refused after a crash, also if the first listing of their table is slow.

The change deletes a view that another reads, alone or after the slow table. CONTROL=1 does not delay the listing.
"""

import os
import signal
import time

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from s3_mock import S3Server

LISTING_SECONDS = 35
STATUS_QUERY = "SELECT version, error_message IS NOT NULL FROM system.configuration WHERE part = 'views'"


def read_value(cluster: Cluster, sql: str) -> object:
    try:
        return cluster.run_query(sql)[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def check_view(view_sql: str) -> list[str]:
    with create_temp_directory() as root, S3Server() as server:
        server.put_file("a.parquet", {"tenant_id": [1, 2], "amount": [10, 20]})
        (views := root / "views").mkdir()
        (views / "base.sql").write_text("SELECT tenant_id, amount FROM events")
        (views / "total.sql").write_text(view_sql)
        with server.create_cluster("--shared-config", str(root), "--s3-region", "us-east-1") as cluster:
            (views / "base.sql").unlink()
            assert wait_until(lambda: cluster.run_query(STATUS_QUERY)[0][1], 30), "the change was not refused"
            expected = (30, cluster.run_query(STATUS_QUERY))
            assert read_value(cluster, "SELECT * FROM total") == 30
            os.kill(cluster.list_nodes("coordinator")[0]["pid"], signal.SIGKILL)
            assert wait_until(lambda: not cluster.list_nodes("coordinator")[0]["running"], 30)
            reply_time = time.monotonic() + (0 if IS_CONTROL else LISTING_SECONDS)
            server.before_page = lambda _: time.sleep(max(0, reply_time - time.monotonic()))
            cluster.run_command("restart", "--node", "coordinator-1")
            assert wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM events") == 30, 90)
            time.sleep(3)
            actual = (read_value(cluster, "SELECT * FROM total"), cluster.run_query(STATUS_QUERY))
            return [] if actual == expected else [f"{expected=} {actual=}"]


run_check(lambda: check_view("SELECT sum(amount) FROM base") + check_view("SELECT sum(base.amount) FROM events JOIN base USING (tenant_id)"))
