"""One ordinary query of streamed Brotli pages must not end a worker.

Trigger: 80 bigint columns with Brotli pages of 8 MB, as from a writer that puts a column chunk in one page.
Promises: B10, B11.
Expected: the right rows or an error that names a limit, and both nodes keep running.
Cause: nothing was reserved for the ring buffer of each stream, which has 4 MB here.
CONTROL=1 uses gzip.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT, COLUMN_COUNT, ROW_COUNT = 1, 1, int(os.environ.get("COLUMN_COUNT", "80")), 1_000_000
EXPECTED_SQLSTATES = {"00000", "53200", "57014"}
SQL = f"SELECT {', '.join(f'max(c{index})' for index in range(COLUMN_COUNT))} FROM events"


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    column = pa.array([row // 1000 for row in range(ROW_COUNT)])
    pq.write_table(pa.table({f"c{index}": column for index in range(COLUMN_COUNT)}), data / "events/0.parquet", use_dictionary=False,
                   compression="gzip" if IS_CONTROL else "brotli", compression_level=2, data_page_size=64 << 20, max_rows_per_page=ROW_COUNT)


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
            rows = cluster.run_query("SELECT max(c0), max(c1) FROM events")
            return [] if rows == [(ROW_COUNT // 1000 - 1,) * 2] else [f"a query of two columns returned {rows=}"]


run_check(find_violations)
