"""Cached partial results of count(DISTINCT) by a computed text key do not exhaust the heap (B10, B11, C11, F12).

The key dictionary of a cached state must not reference the finished query through its growth listener.
CONTROL=1 sets sluice.reuse_partial_results to off.
"""

import os
import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "128MB")
FILTER_COUNT = int(os.environ.get("FILTER_COUNT", "500"))
QUERY = """SELECT CASE WHEN amount < 100 THEN 'small' ELSE 'plan ' || plan END, count(DISTINCT user_id)
    FROM events WHERE tenant_id = 1 AND page_number <> {} GROUP BY 1"""


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.execute(f"""COPY (SELECT 1 AS tenant_id, id % 997 AS amount, id % 3 AS plan, id % 50 AS user_id,
            id % 5003 AS page_number FROM range(100000) r(id)) TO '{data}/events/1.parquet'""")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster, cluster.connect() as connection:
            if IS_CONTROL:
                connection.execute("SET sluice.reuse_partial_results = off")
            for filter_index in range(FILTER_COUNT):
                try:
                    for _ in range(8):
                        assert [row[1] for row in connection.execute(QUERY.format(filter_index))] == [50] * 4
                except psycopg.Error as error:
                    time.sleep(1)
                    heap_errors = [line[:120] for path in cluster.state_directory.rglob("*.log")
                                   for line in path.read_text().splitlines() if "OutOfMemoryError" in line]
                    is_running = cluster.list_nodes("worker")[0]["running"]
                    return [f"{filter_index=} {is_running=} {heap_errors[:1]} {error.sqlstate} {error.diag.message_primary}"]
            return []


run_check(find_violations)
