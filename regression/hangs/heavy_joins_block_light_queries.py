"""A light query does not wait for admission while running joins hold half, and then 80%, of a worker's memory pool.

At half of the pool, the joins wait for a stage on another worker, and must not count as idle. A run misses those
states if the large join spills. CONTROL=1 omits the joins.
"""

import contextlib
import threading
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ORDER_COUNT = 2_700_000
LIGHT_SQL = "SELECT max(order_id) FROM events WHERE id % 1000 = {} AND id < 100000"
POOL_PERCENT_SQL = "SELECT max(100 * query_memory_bytes / memory_limit_bytes) FROM system.nodes"
LIGHT_QUEUED_MILLIS_SQL = "SELECT max(queued_millis) FROM system.queries WHERE sql LIKE 'SELECT max(order_id)%'"
HEAVY_SQL = """SELECT count(*) FROM (SELECT e.id, o.note FROM events e JOIN orders o ON o.id = e.order_id
    WHERE o.id < {} LIMIT 7000000) j, generate_series(1, 200000) s(n) WHERE (j.id * n + length(note)) % 1000003 = 5"""


def run_heavy_query(connection: psycopg.Connection, order_count: int) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute(HEAVY_SQL.format(order_count))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for table, columns, row_count in [("orders", "md5(i::text) AS note", ORDER_COUNT),
                                          ("events", f"(hash(i) % {ORDER_COUNT})::bigint AS order_id", 12_000_000)]:
            (data / table).mkdir()
            duckdb.execute(f"""SET enable_progress_bar = false; COPY (SELECT 1 AS tenant_id, i AS id, {columns}
                FROM range({row_count}) r(i)) TO '{data}/{table}/a.parquet'""")
        with Cluster(data, "--workers", "3", "--memory", "256MB", "--max-spill-size", "500MB") as cluster:
            light = cluster.connect(options="-c sluice.tenant=1")
            for remainder in range(20):
                light.execute(LIGHT_SQL.format(remainder))
            light.execute("SET statement_timeout = '8s'")
            connections = []
            # Small joins raise the memory of the large one in steps, to the admission limit of 80% of the pool.
            for order_count in [ORDER_COUNT] + [200_000] * 7:
                if not IS_CONTROL:
                    connections.append(cluster.connect(options="-c sluice.tenant=1"))
                    threading.Thread(target=run_heavy_query, args=(connections[-1], order_count), daemon=True).start()
                    time.sleep(10 if order_count == ORDER_COUNT else 4)
                print(f"join_count={len(connections)} pool_percent={cluster.run_query(POOL_PERCENT_SQL)[0][0]}")
                try:
                    for remainder in range(5):
                        light.execute(LIGHT_SQL.format(100 * len(connections) + remainder))
                        time.sleep(0.2)
                except psycopg.errors.QueryCanceled:
                    return [f"a light query timed out beside join_count={len(connections)}"]
            for connection in connections:
                connection.cancel()
            queued_millis = cluster.run_query(LIGHT_QUEUED_MILLIS_SQL)[0][0]
            print(f"queued_millis={queued_millis}")
            return [] if queued_millis < 2000 else [f"a query waited for admission: queued_millis={queued_millis}"]


run_check(find_violations)
