"""A burst of monitoring queries must not end the coordinator.

Trigger: the history of a node of 128 MB has statements with 9,000 characters (not ASCII). Then 100 clients each read the rows of system.queries.
Promises: B10, B11.
Expected: the right rows or an error that names a limit, and both nodes keep running.
Cause: a query was charged for at most a 64th of the pool in virtual rows, and their copies in its start message were not reserved.
CONTROL=1 has statements with 10 characters.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

MEMORY = os.environ.get("MEMORY", "128MB")
CLIENT_COUNT, ROUND_COUNT = int(os.environ.get("CLIENT_COUNT", "100")), 3
SQL = "SELECT * FROM system.queries"
TEXT = os.environ.get("CHARACTER", "\u20ac") * (10 if IS_CONTROL else int(os.environ.get("TEXT_LENGTH", "9000")))
HISTORY_STATEMENTS = [f"SELECT '{TEXT}'::int", f"SELECT '{TEXT}'::date", f"SELECT {TEXT}", f"SELECT {TEXT}()", f"TABLE {TEXT}",
                      f"SELECT 1 /* {TEXT} */"]


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    pq.write_table(pa.table({"id": [1]}), data / "events/0.parquet")


def fill_history(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        for statement in HISTORY_STATEMENTS * 256:
            with contextlib.suppress(psycopg.DataError, psycopg.ProgrammingError):
                connection.execute(statement)


def run_statement(cluster: Cluster) -> str | None:
    try:
        with cluster.connect(options="-c statement_timeout=8s") as connection:
            psycopg.RawCursor(connection).execute(SQL)
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
            fill_history(cluster)
            if (sqlstate := run_statement(cluster)) not in ("00000", "57014"):
                return [f"a single query failed with {sqlstate=}"]
            for _ in range(ROUND_COUNT):
                sqlstates = set(executor.map(run_statement, [cluster] * CLIENT_COUNT))
                print(f"sqlstates={sqlstates}")
                if violations := [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                  for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]:
                    return violations
            is_readable = wait_until(lambda: run_statement(cluster) == "00000", 60)
            return [] if is_readable else ["system.queries is unreadable after the burst"]


run_check(find_violations)
