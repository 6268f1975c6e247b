"""Fails if this bug returns: one statement ends the coordinator: the binder copies a JSON key or a name for each reference, without a charge.

Trigger: a WITH query with a key of 1 MB has 500 references. FORM=field uses (document).name, and FORM=row uses to_json of a row with
1,000 copies of one long column name.
Expected: the right rows or an error that names a limit, and both nodes keep running.
CONTROL=1 has 100 characters.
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
NAME = "x" * (100 if IS_CONTROL else 1_000_000)
REFERENCES = f"SELECT count(value) FROM ({' UNION ALL '.join(['SELECT * FROM w'] * 500)}) u"
SQL = {
    "key": f"WITH w AS (SELECT document->>'{NAME}' AS value FROM events) {REFERENCES}",
    "field": f"WITH w AS (SELECT (document).{NAME} AS value FROM events) {REFERENCES}",
    "row": f"SELECT length(to_json(r)::text) FROM (SELECT {', '.join(['w.*'] * 1000)} FROM (SELECT 1 AS {NAME}) w) r",
}[os.environ.get("FORM", "key")]


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    pq.write_table(pa.table({"document": pa.array(['{"a": 1}'], pa.json_())}), data / "events/0.parquet")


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
