"""A light query with a result of 350 kB runs beside idle cursors of other tenants while a third of the pool is free.

CONTROL=1 opens cursors only up to 45% of the pool.
"""

import contextlib
import threading
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TENANT_COUNT = 30
TENANT_ROW_COUNT = 40_000
MAX_POOL_PERCENT = 45 if IS_CONTROL else 68


def open_cursor(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM events; FETCH 10 FROM c")


def get_pool_percent(cluster: Cluster) -> int:
    return cluster.run_query("SELECT max(query_memory_bytes * 100 / memory_limit_bytes) FROM system.nodes")[0][0]


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(8))
        duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, {columns}
            FROM range({TENANT_ROW_COUNT * (TENANT_COUNT + 1)}) r(i)) TO '{data}/events/a.parquet'""")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            connections = []
            while get_pool_percent(cluster) < MAX_POOL_PERCENT and len(connections) < TENANT_COUNT:
                connections.append(cluster.connect(options=f"-c sluice.tenant={len(connections)}"))
                thread = threading.Thread(target=open_cursor, args=(connections[-1],), daemon=True)
                thread.start()
                thread.join(5)
                if thread.is_alive():
                    connections.pop().cancel()
                    break
                time.sleep(0.8)
            time.sleep(1.5)
            state = f"cursor_count={len(connections)}, pool_percent={get_pool_percent(cluster)}"
            print(state)
            try:
                with cluster.connect(options=f"-c sluice.tenant={TENANT_COUNT} -c statement_timeout=8s") as connection:
                    connection.execute("SELECT c0, c1 FROM events LIMIT 5000")
            except psycopg.Error as error:
                return [f"{state}: {error.sqlstate} {error}"]
            finally:
                for connection in connections:
                    connection.close()
            return []


run_check(find_violations)
