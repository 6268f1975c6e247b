"""While 150 cursors open at once, and after they have become idle, a light query over uncached columns gets its scan buffers.

CONTROL=1 opens 10 cursors.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TENANT_COUNT = 30
CURSOR_COUNT = 10 if IS_CONTROL else 150
LIGHT_TENANT_COUNT = 4
TENANT_ROW_COUNT = 40_000
BURST_DELAY_SECONDS = 20
# Opening the cursors takes about 50 s of CPU time on new JVMs.
OPEN_TIMEOUT_SECONDS = 180
LIGHT_QUERIES = ["SELECT 1", "SELECT * FROM events ORDER BY c5 LIMIT 5", "SELECT c0, c1 FROM events LIMIT 10000"]
POOL_SQL = "SELECT node_id, query_memory_bytes * 100 / memory_limit_bytes FROM system.nodes ORDER BY 1"


def open_cursor(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM events; FETCH 10 FROM c")


def run_light_queries(cluster: Cluster, first_tenant: int) -> list[str]:
    violations = []
    # Two workers own these tenants.
    for tenant in range(first_tenant, first_tenant + LIGHT_TENANT_COUNT):
        with cluster.connect(options=f"-c sluice.tenant={tenant} -c statement_timeout=10s") as connection:
            for sql in LIGHT_QUERIES:
                start_time = time.monotonic()
                try:
                    connection.execute(sql)
                except psycopg.Error as error:
                    violations.append(f"tenant={tenant}: {sql}: {error.sqlstate} {error}")
                print(f"tenant={tenant}: {sql}: elapsed_seconds={time.monotonic() - start_time:.2f}")
        if violations:
            break
    return violations


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(8))
        duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, {columns}
            FROM range({TENANT_ROW_COUNT * (TENANT_COUNT + 2 * LIGHT_TENANT_COUNT)}) r(i)) TO '{data}/events/a.parquet'""")
        with Cluster(data, "--workers", "2", "--memory", "256MB") as cluster, ThreadPoolExecutor(CURSOR_COUNT) as executor:
            connections = [cluster.connect(options=f"-c sluice.tenant={index % TENANT_COUNT}") for index in range(CURSOR_COUNT)]
            try:
                fetches = [executor.submit(open_cursor, connection) for connection in connections]
                # The light queries start during the burst, also where it is short.
                wait_until(lambda: 2 * sum(fetch.done() for fetch in fetches) >= CURSOR_COUNT, BURST_DELAY_SECONDS)
                print(f"open_count={sum(fetch.done() for fetch in fetches)}")
                burst_violations = [f"during the burst: {violation}" for violation in run_light_queries(cluster, TENANT_COUNT)]
                pending_count = len(wait(fetches, OPEN_TIMEOUT_SECONDS).not_done)
                if pending_count > 0:
                    return [f"pending_count={pending_count} cursors have no rows after timeout_seconds={OPEN_TIMEOUT_SECONDS}"]
                if failures := [f"a first fetch failed: {error}" for fetch in fetches if (error := fetch.exception())]:
                    return failures
                print(f"pool_percent={cluster.run_query(POOL_SQL)}")
                # The expected failure matches only the first violation, so a timeout must not precede another error.
                burst_violations.sort(key=lambda violation: ": 57014 " in violation)
                return run_light_queries(cluster, TENANT_COUNT + LIGHT_TENANT_COUNT) + burst_violations
            finally:
                for connection in connections:
                    connection.cancel()


run_check(find_violations)
