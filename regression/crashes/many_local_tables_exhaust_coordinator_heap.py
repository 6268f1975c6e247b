"""Fails if this bug returns: many small local tables end a coordinator.

Trigger: 15,000 tables of one file with 12 columns arrive, 3,000 at a time, at a coordinator of 256 MB.
Expected: each table is readable or gives 53200, as does the list of tables, and the coordinator keeps running.
CONTROL=1 puts the same files in five tables.
"""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROUND_COUNT, TABLES_PER_ROUND = 5, 3000


def list_crashes(cluster: Cluster) -> list[str]:
    return [f"node_id={path.parent.name} has had an OutOfMemoryError"
            for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


def is_readable_or_refused(cluster: Cluster, table: str) -> bool:
    try:
        return cluster.run_query(f"SELECT max(tenant_id) FROM {table}") == [(3,)]
    except psycopg.Error as error:
        return error.sqlstate == "53200"


def check_listing(cluster: Cluster, table_count: int) -> list[str]:
    try:
        [(actual,)] = cluster.run_query("SELECT count(*) FROM pg_tables WHERE tablename LIKE 'events%'")
    except psycopg.errors.OutOfMemory:
        return []
    return [] if actual == table_count else [f"pg_tables: expected={table_count} or 53200, {actual=}"]


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        source = data / "events/0.parquet"
        pq.write_table(pa.table({"tenant_id": [1, 2, 3], "ts": pa.array([1, 2, 3], pa.timestamp("us")),
                                 **{f"c{index}": ["a", "b", "c"] for index in range(10)}}), source)
        content = source.read_bytes()
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for round_index in range(ROUND_COUNT):
                tables = [f"events_{round_index}" + ("" if IS_CONTROL else f"_{index:04}") for index in range(TABLES_PER_ROUND)]
                for index, table in enumerate(tables):
                    (data / table).mkdir(exist_ok=True)
                    (data / table / f"{index}.parquet").write_bytes(content)
                if not wait_until(lambda table=tables[-1]: list_crashes(cluster) or is_readable_or_refused(cluster, table), 120):
                    return [f"table={tables[-1]} is neither readable nor refused"]
            time.sleep(10)
            if crashes := list_crashes(cluster):
                return crashes
            actual = cluster.run_query("SELECT max(tenant_id) FROM events")
            if actual != [(3,)]:
                return [f"table=events expected=3 {actual=}"]
            return check_listing(cluster, len(list(data.iterdir())))


run_check(find_violations)
