"""Fails if this bug returns: beside other tenants' queries, a repeated long column still ends the worker despite HeapGuard.

Trigger: the query of repeated_long_column_exhausts_worker_heap.py, with 300 copies of a column that has one value of 1 MB, while 4 other
tenants run aggregations. The settings are the defaults, apart from one worker of 256 MB. Workers of 128 MB and 512 MB have ended too.
Expected: SQLSTATE 53200 for that query, as on an idle worker, and the worker keeps running.
CONTROL=1 gives that row 100 bytes.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

DURATION_SECONDS, FILE_COUNT, ROW_COUNT, TENANT_COUNT = 20, 4, 400_000, 4
BODIES = ["z" * (100 if IS_CONTROL else 1_000_000) if index == 100 else f"line {index}" for index in range(2000)]
TRIGGER_SQL = f"SELECT {', '.join(f'body AS copy{index}' for index in range(300))} FROM documents"


def write_tables(data: Path) -> None:
    (data / "documents").mkdir()
    pq.write_table(pa.table({"body": BODIES}), data / "documents/0.parquet")
    (data / "events").mkdir()
    for file_index in range(FILE_COUNT):
        ids = range(file_index * ROW_COUNT, (file_index + 1) * ROW_COUNT)
        table = pa.table({"id": ids, "token": [f"{index * 0x9E3779B97F4A7C15**4 % 2**256:064x}" for index in ids]})
        pq.write_table(table, data / f"events/{file_index}.parquet")


def list_ended_nodes(cluster: Cluster) -> list[str]:
    return [path.parent.name for path in sorted(cluster.state_directory.glob("*/node.log")) if "OutOfMemoryError" in path.read_text()]


def run_client(cluster: Cluster, client_index: int, deadline: float) -> None:
    query_count = 0
    while time.monotonic() < deadline and not list_ended_nodes(cluster):
        query_count += 1
        sql = f"SELECT count(DISTINCT token) FROM events WHERE id % {query_count + 5} = {client_index}"
        with contextlib.suppress(psycopg.Error), cluster.connect(user=f"tenant{client_index}", options="-c statement_timeout=5s") as connection:
            connection.execute(TRIGGER_SQL if client_index == TENANT_COUNT else sql)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster, ThreadPoolExecutor(TENANT_COUNT + 1) as executor:
            deadline = time.monotonic() + DURATION_SECONDS
            for future in [executor.submit(run_client, cluster, index, deadline) for index in range(TENANT_COUNT + 1)]:
                future.result()
            return [f"node_id={node_id} ended with OutOfMemoryError" for node_id in list_ended_nodes(cluster)]


run_check(find_violations)
