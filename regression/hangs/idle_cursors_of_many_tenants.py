"""Idle cursors of 30 tenants do not keep another tenant's light queries from running, and all of them return their rows later.

The cursors need twice the pool, so some wait for admission until the others end.
CONTROL=1 opens 10 cursors.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TENANT_COUNT = 30
CURSOR_COUNT = 10 if IS_CONTROL else 60
TENANT_ROW_COUNT = 40_000
LIGHT_QUERIES = ["SELECT 1", "SELECT * FROM events ORDER BY c5 LIMIT 5"]


def read_cursor(cluster: Cluster, tenant: int, opened: threading.Event, resumed: threading.Event) -> str | None:
    """Returns the violation, if there is one."""
    with cluster.connect(options=f"-c sluice.tenant={tenant}") as connection:
        try:
            connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM events; FETCH 10 FROM c")
            opened.set()
            resumed.wait()
            status = connection.execute("MOVE ALL FROM c").statusmessage
        except psycopg.Error as error:
            return f"cursor of tenant={tenant}: {error.sqlstate} {error}"
    return None if status == f"MOVE {TENANT_ROW_COUNT - 10}" else f"cursor of tenant={tenant}: {status}"


def run_light_queries(cluster: Cluster) -> list[str]:
    violations = []
    with cluster.connect(options=f"-c sluice.tenant={TENANT_COUNT} -c statement_timeout=20s") as connection:
        for sql in LIGHT_QUERIES:
            try:
                connection.execute(sql)
            except psycopg.Error as error:
                violations.append(f"{sql}: {error.sqlstate} {error}")
    return violations


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(8))
        duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, {columns}
            FROM range({TENANT_ROW_COUNT * (TENANT_COUNT + 1)}) r(i)) TO '{data}/events/a.parquet'""")
        options = ["--workers", "1", "--memory", "256MB"]
        resumed = threading.Event()
        with Cluster(data, *options) as cluster, ThreadPoolExecutor(CURSOR_COUNT) as executor:
            try:
                futures = []
                for index in range(CURSOR_COUNT):
                    opened = threading.Event()
                    futures.append(executor.submit(read_cursor, cluster, index % TENANT_COUNT, opened, resumed))
                    wait_until(opened.is_set, 0.3)
                time.sleep(3)
                violations = run_light_queries(cluster)
            finally:
                resumed.set()
            return violations + [violation for future in futures if (violation := future.result())]


run_check(find_violations)
