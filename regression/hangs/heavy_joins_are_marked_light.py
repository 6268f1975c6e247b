"""Heavy joins of small inputs leave the foreground levels after 134 ms of CPU time, although their row counts are small.

A small tenant completes the join, and one join runs long, before a burst of others. Once most of those have used
200 ms, a light query runs beside them.
The check compares CPU times, so it does not depend on the machine's other load. CONTROL=1 omits the first two joins.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

JOIN_COUNT = 24
TENANT_ROW_COUNT = 40_000
SMALL_TENANT_ROW_COUNT = 10
MAX_CPU_RATIO = 2
HEAVY_SQL = "SELECT count(*) FROM events a JOIN events b ON a.c0 <> b.c1 AND a.c0 || b.c1 LIKE '%abcde%'"
FILTERED_SQL = HEAVY_SQL.replace("%", "%%") + " WHERE md5(a.c0) < %s"
LIGHT_SQL = "SELECT max(md5(c0 || n)) FROM events, generate_series(1, 4) s(n)"
CPU_SQL = "SELECT cpu_millis FROM system.queries WHERE sql LIKE '{}%' ORDER BY query_id"


def run_heavy_query(connection: psycopg.Connection, has_parameter: bool) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute(*((FILTERED_SQL, ["g"]) if has_parameter else (HEAVY_SQL,)))


def list_cpu_millis(cluster: Cluster, sql: str) -> list[float]:
    return [float(millis) for [millis] in cluster.run_query(CPU_SQL.format(sql[:20]))]


def time_light_queries(connection: psycopg.Connection, query_count: int) -> float:
    """Returns the mean latency in seconds."""
    start_time = time.monotonic()
    for _ in range(query_count):
        connection.execute(LIGHT_SQL)
    return (time.monotonic() - start_time) / query_count


def find_violations(*, shares_row_group: bool = False, has_parameter: bool = False) -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        small_start = TENANT_ROW_COUNT * (JOIN_COUNT + 2)
        row_count = small_start + SMALL_TENANT_ROW_COUNT
        for start, end in [(0, row_count)] if shares_row_group else [(0, small_start), (small_start, row_count)]:
            duckdb.execute(f"""COPY (SELECT i // {TENANT_ROW_COUNT} AS tenant_id, md5(i::text) AS c0, md5((-i)::text) AS c1
                FROM range({start}, {end}) r(i)) TO '{data}/events/{start}.parquet'""")
        with ThreadPoolExecutor(JOIN_COUNT + 1) as executor, Cluster(data, "--workers", "1", "--threads", "1") as cluster:
            light, first, *others = [cluster.connect(options=f"-c sluice.tenant={tenant} -c sluice.reuse_partial_results=off")
                                     for tenant in range(JOIN_COUNT + 2)]
            for connection in [first, *others]:
                connection.execute("SELECT max(c0 || c1) FROM events")
            time_light_queries(light, 20)
            idle_seconds = time_light_queries(light, 5)
            if not IS_CONTROL:
                if has_parameter:
                    first.execute(FILTERED_SQL, ["0000"])
                else:
                    with cluster.connect(options=f"-c sluice.tenant={JOIN_COUNT + 2} -c sluice.reuse_partial_results=off") as small:
                        small.execute(HEAVY_SQL)
                executor.submit(run_heavy_query, first, has_parameter)
                assert wait_until(lambda: sum(list_cpu_millis(cluster, HEAVY_SQL)) > 1200, 60), "the first join did not run"
            for connection in others:
                executor.submit(run_heavy_query, connection, has_parameter)
            assert wait_until(lambda: sum(millis > 200 for millis in list_cpu_millis(cluster, HEAVY_SQL)) >= JOIN_COUNT, 90), "the joins did not run"
            heavy_millis, light_millis = (-sum(list_cpu_millis(cluster, sql)) for sql in (HEAVY_SQL, LIGHT_SQL))
            loaded_seconds = time_light_queries(light, 8)
            heavy_millis += sum(list_cpu_millis(cluster, HEAVY_SQL))
            light_millis += sum(list_cpu_millis(cluster, LIGHT_SQL))
            for connection in [first, *others]:
                connection.cancel()
            summary = f"{heavy_millis=:.0f} {light_millis=:.0f} {idle_seconds=:.3f} {loaded_seconds=:.3f}"
            print(summary)
            return [] if heavy_millis < MAX_CPU_RATIO * light_millis else [f"the joins ran ahead of the light queries: {summary}"]


if __name__ == "__main__":
    run_check(find_violations)
