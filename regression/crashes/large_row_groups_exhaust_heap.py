"""Decoding string columns of large row groups ends no worker whose cache is full (docs/memory.md, Heap guard).

Trigger: files in arrival order, each with one row group, whose JSON paths and documents several tenants read at once.
A decoder collects such a column in one array, which must fit in one space of the heap.
CONTROL=1 writes small row groups.
"""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = 8
FILE_ROW_COUNT = 800_000
TENANT_COUNT = 16
FILLER_COUNT = 24
KEYS = ("plan", "locale", "build", "variant")
DOCUMENT = "'{" + ",".join(f'"{key}":"\' || md5((i + {index})::text) || \'"' for index, key in enumerate(KEYS)) + "}'"
FILLERS = ", ".join(f"(hash(i, {index}) >> 1)::bigint AS filler_{index}" for index in range(FILLER_COUNT))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for index in range(FILE_COUNT):
            duckdb.sql(f"""
                COPY (SELECT (i % {TENANT_COUNT})::int AS tenant_id, {DOCUMENT} AS payload, {FILLERS}
                      FROM range({index * FILE_ROW_COUNT}, {(index + 1) * FILE_ROW_COUNT}) t(i))
                TO '{data}/events/{index}.parquet' (ROW_GROUP_SIZE {8192 if IS_CONTROL else FILE_ROW_COUNT})""")
        with Cluster(data, "--workers", "2", "--threads", "8", "--memory", "768MB") as cluster:

            def check_count(tenant_id: int, expression: str) -> list[str]:
                try:
                    rows = cluster.run_query(f"SELECT count(DISTINCT {expression}) FROM events WHERE tenant_id = {tenant_id}")
                except psycopg.Error as error:
                    return [f"{expression}: sqlstate={error.sqlstate} {error}"]
                return [] if rows == [(FILE_COUNT * FILE_ROW_COUNT // TENANT_COUNT,)] else [f"{expression}: {rows=}"]

            expressions = [f"filler_{index}" for index in range(FILLER_COUNT)] + [f"payload::json->>'{key}'" for key in KEYS] + ["payload"]
            with ThreadPoolExecutor(8) as executor:
                results = [executor.submit(check_count, tenant_id, expression) for expression in expressions for tenant_id in range(TENANT_COUNT)]
                violations = [violation for result in results for violation in result.result()]
            return [f"node_id={path.parent.name} ended with OutOfMemoryError" for path in cluster.state_directory.glob("*/node.log")
                    if "OutOfMemoryError" in path.read_text()] + violations


run_check(find_violations)
