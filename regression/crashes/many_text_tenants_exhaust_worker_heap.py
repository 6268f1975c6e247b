"""Ordinary queries must not end a worker that loads a table with many distinct text tenants.

Trigger: 2 million rows, each with a tenant id of 36 characters of its own, and six clients (one also suffices, less often).
TENANT_COUNT and TENANT_LENGTH change both.
Promises: B10, B11.
Expected: the right rows or an error that names a limit, and both nodes keep running.
Cause: the distinct tenants were reserved only after each fourfold growth of their count.
CONTROL=1 has 1,000 tenants.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT = int(os.environ.get("CLIENT_COUNT", "6")), 6
ROW_COUNT, TENANT_LENGTH = int(os.environ.get("TENANT_COUNT", "2000000")), int(os.environ.get("TENANT_LENGTH", "36"))
EXPECTED_SQLSTATES = {"00000", "53200", "57014"}
SQL = "SELECT count(DISTINCT tenant_id), sum(amount) FROM events"


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    tenants = [f"{row % (1000 if IS_CONTROL else ROW_COUNT):0{TENANT_LENGTH}}" for row in range(ROW_COUNT)]
    pq.write_table(pa.table({"tenant_id": tenants, "amount": [1] * ROW_COUNT}), data / "events/0.parquet", compression="zstd")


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
                if unexpected_sqlstates := sqlstates - EXPECTED_SQLSTATES:
                    return [f"{unexpected_sqlstates=}"]
            return []


run_check(find_violations)
