"""A burst of catalog queries must not end a worker.

Trigger: nodes of 128 MB, 45 tables with 500 columns each, and 30 clients that read information_schema.columns, as a BI tool does.
Promises: B10, B11.
Expected: the right rows or an error that names a limit, and both nodes keep running.
Cause: the worker decoded each attempt's catalog rows into wider vectors, outside the pool and the heap guard.
CONTROL=1 has two tables.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

MEMORY = os.environ.get("MEMORY", "128MB")
CLIENT_COUNT, ROUND_COUNT = int(os.environ.get("CLIENT_COUNT", "30")), 3
TABLE_COUNT, COLUMN_COUNT = 2 if IS_CONTROL else int(os.environ.get("TABLE_COUNT", "45")), 500
SQL = os.environ.get("SQL", "SELECT * FROM information_schema.columns ORDER BY table_name, ordinal_position")


def write_tables(data: Path) -> None:
    for index in range(TABLE_COUNT):
        (data / f"t{index}").mkdir()
        pq.write_table(pa.table({f"c{column}": [0] for column in range(COLUMN_COUNT)}), data / f"t{index}/0.parquet")


def run_statement(cluster: Cluster) -> str | None:
    try:
        with cluster.connect(options="-c statement_timeout=20s") as connection:
            psycopg.RawCursor(connection).execute(SQL)
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(ROUND_COUNT):
                sqlstates = set(executor.map(run_statement, [cluster] * CLIENT_COUNT))
                print(f"sqlstates={sqlstates}")
                if violations := [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                  for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]:
                    return violations
            is_readable = wait_until(lambda: run_statement(cluster) == "00000", 60)
            return [] if is_readable else ["the catalog is unreadable after the burst"]


run_check(find_violations)
