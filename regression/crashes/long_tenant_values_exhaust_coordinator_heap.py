"""Fails if this bug returns: sequential point queries end the coordinator: its history retains the value of each tenant predicate.

Trigger: one client sends 300 times "WHERE tenant_id = $1" with a value of 1 MB. The tenant column is text.
Expected: the right rows or an error that names a limit, and both nodes keep running.
CONTROL=1 has values of 100 bytes.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT, QUERY_COUNT = 1, 3, 100
SQL = "SELECT count(*) FROM events WHERE tenant_id = $1"
PARAMETER = "x" * (100 if IS_CONTROL else 1_000_000)


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    pq.write_table(pa.table({"tenant_id": ["a", "b"]}), data / "events/0.parquet")


def run_statement(cluster: Cluster) -> str | None:
    try:
        with cluster.connect(options="-c statement_timeout=20s") as connection:
            for _ in range(QUERY_COUNT):
                psycopg.RawCursor(connection).execute(SQL, [PARAMETER])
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
            return []


run_check(find_violations)
