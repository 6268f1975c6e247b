"""Fails if this bug returns: one ordinary query ends a worker: the window of a streamed ZSTD page takes more than its reservation.

Trigger: DuckDB writes 32 text columns of about 100 characters with COMPRESSION zstd and its defaults, which gives pages of 12 MB.
Expected: the right rows or an error that names a limit, and both nodes keep running.
CONTROL=1 uses Snappy.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT, COLUMN_COUNT = int(os.environ.get("CLIENT_COUNT", "1")), 2, int(os.environ.get("COLUMN_COUNT", "32"))
SQL = f"SELECT {', '.join(f'max(c{index})' for index in range(COLUMN_COUNT))} FROM events"


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    columns = ", ".join(f"repeat('/some/path', 9) || (id + {index}) AS c{index}" for index in range(COLUMN_COUNT))
    duckdb.sql(f"COPY (SELECT {columns} FROM range(122880) ids(id)) TO '{data}/events/0.parquet' (COMPRESSION {'snappy' if IS_CONTROL else 'zstd'})")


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
            return []


run_check(find_violations)
