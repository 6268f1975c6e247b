"""A light statement's first execution completes while idle cursors need twice the pool.

CONTROL=1 opens 10 cursors.
"""

import contextlib
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TENANT_COUNT = 30
TENANT_ROW_COUNT = 40_000
CURSOR_COUNT = 10 if IS_CONTROL else 60
POOL_PERCENT_SQL = "SELECT max(query_memory_bytes::float8 * 100 / memory_limit_bytes) FROM system.nodes"


def format_columns(column_count: int) -> str:
    return ", ".join(f"md5((i * {index + 1})::text) AS c{index}" for index in range(column_count))


def open_cursors(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    for index in range(CURSOR_COUNT):
        connection = stack.enter_context(contextlib.closing(cluster.connect(options=f"-c sluice.tenant={index % TENANT_COUNT}")))
        connection.pgconn.send_query(b"BEGIN; DECLARE c CURSOR FOR SELECT * FROM events; FETCH 10 FROM c")
        time.sleep(0.2)
    time.sleep(4)


def run_light_query(cluster: Cluster) -> list[str]:
    with cluster.connect(options=f"-c sluice.tenant={TENANT_COUNT} -c statement_timeout=15s") as connection:
        start_time = time.monotonic()
        try:
            connection.execute("SELECT * FROM orders ORDER BY c0 LIMIT 5")
        except psycopg.Error as error:
            return [f"sqlstate={error.sqlstate} {error}"]
        print(f"elapsed_seconds={time.monotonic() - start_time:.2f}")
        return []


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for table, tenant, column_count, row_count in [("events", f"i // {TENANT_ROW_COUNT}", 8, TENANT_ROW_COUNT * (TENANT_COUNT + 1)),
                                                       ("orders", f"{TENANT_COUNT}::bigint", 7, TENANT_ROW_COUNT)]:
            (data / table).mkdir()
            duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT {tenant} AS tenant_id, {format_columns(column_count)}
                FROM range({row_count}) r(i)) TO '{data}/{table}/a.parquet'""")
        violations = []
        # Without room for spooled results, the cursors keep their memory until they are aborted.
        for options in ([], ["--max-spill-size", "1MB"]):
            with Cluster(data, "--workers", "1", "--memory", "256MB", *options) as cluster, contextlib.ExitStack() as stack:
                open_cursors(cluster, stack)
                print(f"{options=} pool_percent={cluster.run_query(POOL_PERCENT_SQL)[0][0]:.1f}")
                violations += [f"{options=}: {violation}" for violation in run_light_query(cluster)]
        return violations


run_check(find_violations)
