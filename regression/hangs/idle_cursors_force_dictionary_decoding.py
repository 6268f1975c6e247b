"""A few idle cursors do not slow down another tenant's light queries (B12, M13).

Trigger: 16 tenants each leave one cursor open over a window of a text column with 20,000 distinct values.
Expected: tenant 0's light queries stay within 3 times their idle latency. The cursors use no CPU time.
CONTROL=1 opens all cursors on one tenant, so that they share one dictionary.
"""

import contextlib
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

CURSOR_COUNT = 16
QUERIES = [
    "SELECT count(DISTINCT user_id) FROM events WHERE tenant_id = 0",
    "SELECT user_id, count(*) FROM events WHERE tenant_id = 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
    "SELECT day, count(DISTINCT user_id) FROM events WHERE tenant_id = 0 GROUP BY 1",
]


def measure_best_millis(connection: psycopg.Connection, sql: str, run_count: int) -> float:
    durations: list[float] = []
    for _ in range(run_count):
        start_time = time.monotonic()
        connection.execute(sql).fetchall()
        durations.append(time.monotonic() - start_time)
    return round(1000 * min(durations), 1)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for tenant in range(CURSOR_COUNT + 1):
            duckdb.execute(f"""COPY (SELECT {tenant} AS tenant_id, id, id % 30 AS day, md5((hash(id) % 20000)::text) AS user_id
                FROM range({200_000 if tenant else 1_000_000}) r(id)) TO '{data}/events/{tenant}.parquet'""")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster, cluster.connect() as connection:
            connection.execute("SET sluice.reuse_partial_results = off")
            for tenant in [*range(CURSOR_COUNT + 1)] * 2:
                connection.execute(f"SELECT max(user_id), max(id) FROM events WHERE tenant_id = {tenant}")
            before = [measure_best_millis(connection, sql, 50) for sql in QUERIES]
            with contextlib.ExitStack() as stack:
                for tenant in range(1, CURSOR_COUNT + 1):
                    holder = stack.enter_context(contextlib.closing(cluster.connect(autocommit=False)))
                    holder.execute(f"""DECLARE c CURSOR FOR SELECT repeat(lag(user_id) OVER (ORDER BY id), 10)
                        FROM events WHERE tenant_id = {1 if IS_CONTROL else tenant} AND id < 20000""")
                    holder.execute("FETCH 1 FROM c")
                time.sleep(2)
                during = [measure_best_millis(connection, sql, 20) for sql in QUERIES]
                print(cluster.run_query("SELECT node_id, memory_used_bytes, memory_limit_bytes FROM system.nodes"))
            time.sleep(2)
            after = [measure_best_millis(connection, sql, 20) for sql in QUERIES]
    print(f"milliseconds: {before=} {during=} {after=}")
    return [f"{sql}: {before_millis=} {during_millis=} {after_millis=}"
            for sql, before_millis, during_millis, after_millis in zip(QUERIES, before, during, after, strict=True)
            if during_millis > 3 * max(before_millis, after_millis)]


run_check(find_violations)
