"""800 scans of a column whose name has 100,000 characters give rows or an error, and end no node.

CONTROL=1 has a name of 10 characters.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT = 1, 1
SQL = f"SELECT count(*) FROM ({' UNION ALL '.join(['SELECT * FROM events'] * 800)}) u(a, b) WHERE a + b > random()"


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    pq.write_table(pa.table({"x" * (10 if IS_CONTROL else 100_000): [1], "id": [1]}), data / "events/0.parquet")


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
