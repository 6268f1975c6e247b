"""One ordinary query of streamed ZSTD pages must not end a worker.

Trigger: 32 bigint columns in pages of 16 MB, at ZSTD level 9, whose window is 4 MB.
Promises: B10, B11.
Expected: the right rows or an error that names a limit, and both nodes keep running.
Cause: 4 MB was reserved for each stream, but the decoder's buffer grows to twice the window.
A file with DuckDB's defaults, whose window is 2 MB, must stay readable in 24 columns at once.
CONTROL=1 uses gzip.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT, ROUND_COUNT, COLUMN_COUNT, ROW_COUNT = 1, 2, int(os.environ.get("COLUMN_COUNT", "32")), 2_000_000
COMPRESSION_LEVEL = 1 if IS_CONTROL else int(os.environ.get("COMPRESSION_LEVEL", "9"))
PATH_COLUMN_COUNT = 24
EXPECTED_SQLSTATES = {"00000", "53200", "57014"}
SQL = f"SELECT {', '.join(f'max(c{index})' for index in range(COLUMN_COUNT))} FROM events"


def write_tables(data: Path) -> None:
    (data / "events").mkdir()
    column = pa.array([row // 1000 for row in range(ROW_COUNT)])
    pq.write_table(pa.table({f"c{index}": column for index in range(COLUMN_COUNT)}), data / "events/0.parquet", use_dictionary=False,
                   compression="gzip" if IS_CONTROL else "zstd", compression_level=COMPRESSION_LEVEL, data_page_size=64 << 20,
                   max_rows_per_page=ROW_COUNT, row_group_size=ROW_COUNT)
    (data / "paths").mkdir()
    columns = ", ".join(f"repeat('/some/path', 9) || (id + {index}) AS c{index}" for index in range(PATH_COLUMN_COUNT))
    duckdb.sql(f"COPY (SELECT {columns} FROM range(122880) ids(id)) TO '{data}/paths/0.parquet' (COMPRESSION zstd)")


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
            rows = cluster.run_query(f"SELECT {', '.join(f'max(c{index})' for index in range(PATH_COLUMN_COUNT))} FROM paths")
            return [] if rows == [("/some/path" * 9 + "99999",) * PATH_COLUMN_COUNT] else [f"table=paths returned {rows=}"]


run_check(find_violations)
