"""A light query with a result of 330 kB does not wait for admission behind heavy queries.

CONTROL=1 returns 500 rows.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TENANT_COUNT = 30
TENANT_ROW_COUNT = 40_000
HEAVY_QUERY_COUNT = 60
RESULT_ROW_COUNT = 500 if IS_CONTROL else 5000
HEAVY_SQL = "SELECT count(*) FROM events a JOIN events b ON a.c0 <> b.c1 AND a.c2 || b.c3 LIKE '%abcde%'"
LIGHT_SQL = f"SELECT c0, c1 FROM events WHERE id < {TENANT_COUNT * TENANT_ROW_COUNT + RESULT_ROW_COUNT}"


def run_heavy_query(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        connection.execute(HEAVY_SQL)


def run_light_queries(connection: psycopg.Connection) -> list[str]:
    violations = []
    for _ in range(3):
        start_time = time.monotonic()
        try:
            connection.execute(LIGHT_SQL).fetchall()
        except psycopg.Error as error:
            violations.append(f"light query of row_count={RESULT_ROW_COUNT}: {error.sqlstate} {error}")
        print(f"elapsed_seconds={time.monotonic() - start_time:.2f}")
    return violations


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(4))
        duckdb.execute(f"""SET enable_progress_bar = false;
            COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, i AS id, {columns}
            FROM range({TENANT_ROW_COUNT * (TENANT_COUNT + 1)}) r(i)) TO '{data}/events/a.parquet'""")
        with (Cluster(data, "--workers", "1", "--memory", "256MB", "--threads", "1") as cluster,
              ThreadPoolExecutor(HEAVY_QUERY_COUNT) as executor):
            light = cluster.connect(options=f"-c sluice.tenant={TENANT_COUNT} -c statement_timeout=8s")
            violations = run_light_queries(light)
            connections = [cluster.connect(options=f"-c sluice.tenant={index % TENANT_COUNT} -c statement_timeout=40s")
                           for index in range(HEAVY_QUERY_COUNT)]
            for connection in connections:
                executor.submit(run_heavy_query, connection)
            time.sleep(8)
            violations += run_light_queries(light)
            for connection in connections:
                connection.cancel()
            return violations


run_check(find_violations)
