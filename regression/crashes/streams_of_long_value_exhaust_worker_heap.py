"""Six clients that scan files with a value of 40 MB in a dictionary page, with a timeout of 3 s, end no worker.

The crash depends on a race. CONTROL=1 has a value of 40 kB.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT = int(os.environ.get("CLIENT_COUNT", "6")), 12
TIMEOUT = os.environ.get("TIMEOUT", "3s")
STATEMENTS = ["SELECT max(length(message)) FROM events", "SELECT count(DISTINCT message) FROM events",
              "SELECT length(message) FROM events ORDER BY message LIMIT 1", "SELECT count(*) FROM events WHERE message LIKE '%q%'",
              "SELECT count(*) FROM events WHERE message > 'q'"]


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    for index in range(4):
        pq.write_table(pa.table({"message": ["x" * (40_000 if IS_CONTROL else 40_000_000), "a"]}), data / f"events/{index}.parquet", compression="zstd")


def run_statement(cluster: Cluster, sql: str) -> str | None:
    try:
        with cluster.connect(options=f"-c statement_timeout={TIMEOUT}") as connection:
            psycopg.RawCursor(connection).execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


def find_violations() -> list[str]:
    generator = random.Random(1)
    with create_temp_directory() as data:
        write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(ROUND_COUNT):
                sqlstates = set(executor.map(run_statement, [cluster] * CLIENT_COUNT, generator.choices(STATEMENTS, k=CLIENT_COUNT)))
                print(f"sqlstates={sqlstates}")
                if violations := [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                  for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]:
                    return violations
            return []


run_check(find_violations)
