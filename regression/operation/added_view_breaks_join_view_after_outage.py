"""A new view that was refused for shadowing one table of a join stays refused after a crash during an outage of the other.

CONTROL=1 has no outage.
"""

import os
import signal
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

STATUS_SQL = "SELECT error_message FROM system.configuration WHERE part = 'views'"
REPORT_SQL = "SELECT sum(amount) FROM sales.report"


def read_value(cluster: Cluster, sql: str) -> object:
    try:
        return cluster.run_query(sql)[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    put_parquet_object("public/events/1.parquet", {"amount": [10, 20]})
    put_parquet_object("public/rates/1.parquet", {"rate": [1]})
    with create_temp_directory() as root, S3Server() as server:
        (root / "sales/orders").mkdir(parents=True)
        pq.write_table(pa.table({"order_id": [1]}), root / "sales/orders/1.parquet")
        (views := root / "config/views").mkdir(parents=True)
        (views / "sales.report.sql").write_text("SELECT amount FROM events CROSS JOIN rates")
        with Cluster("s3://bucket/public", "--schemas", f"sales={root}/sales", "--workers", "0", "--memory", "256MB", "--refresh-interval", "500ms",
                     "--max-staleness", "2s", "--shared-config", str(root / "config"), *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster:
            assert read_value(cluster, REPORT_SQL) == 30
            (root / "new.sql").write_text("SELECT order_id FROM orders")
            (root / "new.sql").rename(views / "sales.events.sql")
            assert wait_until(lambda: read_value(cluster, STATUS_SQL), 20), "the view was not refused"
            print("refusal:", read_value(cluster, STATUS_SQL))
            assert read_value(cluster, REPORT_SQL) == 30
            node = cluster.list_nodes()[0]
            os.kill(node["pid"], signal.SIGKILL)
            assert wait_until(lambda: not cluster.list_nodes()[0]["running"], 30)
            original_handler = server.intercept_request
            if not IS_CONTROL:
                server.intercept_request = lambda request: build_s3_error(500, "InternalError") if "1.parquet" in request.path else None
            cluster.run_command("restart", "--node", node["node_id"])
            time.sleep(3)
            server.intercept_request = original_handler
            assert wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM public.events") == 30, 30)
            if wait_until(lambda: read_value(cluster, REPORT_SQL) == 30, 4):
                return []
            return [f"{REPORT_SQL}: expected=30 actual={read_value(cluster, REPORT_SQL)} error_message={read_value(cluster, STATUS_SQL)}"]


run_check(find_violations)
