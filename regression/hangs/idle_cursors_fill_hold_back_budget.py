"""A light query with a result of 330 kB runs while idle cursors fill a worker's pool, and others hold results of its size.

CONTROL=1 omits the latter.
"""

import contextlib
import threading
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TENANT_COUNT = 40
TENANT_ROW_COUNT = 40_000
SMALL_CURSOR_COUNT = 0 if IS_CONTROL else 80
LIGHT_SQL = "SELECT c0, c1 FROM events LIMIT 5000"


def open_cursor(connection: psycopg.Connection, sql: str) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH 10 FROM c")


def open_cursors(cluster: Cluster, sql: str, max_count: int, pause_seconds: float) -> list[psycopg.Connection]:
    """Returns the cursors that have opened before one had to wait."""
    connections = []
    for index in range(max_count):
        connection = cluster.connect(options=f"-c sluice.tenant={index % TENANT_COUNT}")
        thread = threading.Thread(target=open_cursor, args=(connection, sql), daemon=True)
        thread.start()
        thread.join(4)
        if thread.is_alive():
            connection.cancel()
            break
        connections.append(connection)
        time.sleep(pause_seconds)
    return connections


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(8))
        duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, {columns}
            FROM range({TENANT_ROW_COUNT * (TENANT_COUNT + 1)}) r(i)) TO '{data}/events/a.parquet'""")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            light = cluster.connect(options=f"-c sluice.tenant={TENANT_COUNT} -c statement_timeout=8s")
            light.execute(LIGHT_SQL)
            large_cursors = open_cursors(cluster, "SELECT * FROM events", TENANT_COUNT, 0.6)
            small_cursors = open_cursors(cluster, LIGHT_SQL, SMALL_CURSOR_COUNT, 0)
            pool_percent = cluster.run_query("SELECT max(query_memory_bytes * 100 / memory_limit_bytes) FROM system.nodes")[0][0]
            state = f"large_cursor_count={len(large_cursors)}, small_cursor_count={len(small_cursors)}, {pool_percent=}"
            print(state)
            try:
                light.execute(LIGHT_SQL)
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} {error}: {state}"]
            return []


run_check(find_violations)
