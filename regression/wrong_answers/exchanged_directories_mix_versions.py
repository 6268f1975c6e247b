"""Files keep their own bytes although their directory is exchanged and exchanged back while they are being opened.

The two versions of each file have equal names, sizes and footers. system.tables must show the row count of one version
of a table whose footers differ. CONTROL=1 leaves out the exchanges.
"""

import contextlib
import ctypes
import io
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TABLE_COUNT = 40
COUNTED_FILE_COUNT = 200
ROUND_COUNT = 8
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def encode_file(values: list[int]) -> bytes:
    output = io.BytesIO()
    pq.write_table(pa.table({"version": values}), output, write_statistics=False, use_dictionary=False, compression="none")
    return output.getvalue()


def exchange_directories(directory: Path, duration_seconds: float) -> None:
    """Makes an even number of exchanges."""
    rename = ctypes.CDLL(None).renameat2
    paths = bytes(directory / "1"), bytes(directory / "2")
    deadline = time.monotonic() + duration_seconds
    while not IS_CONTROL and time.monotonic() < deadline:
        for _ in range(100):
            assert rename(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE) == 0


def read_version(cluster: Cluster, table_index: int) -> int | None:
    with contextlib.suppress(psycopg.Error):
        return cluster.run_query(f"SELECT max(version) FROM events_{table_index}")[0][0]
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        for version in (1, 2):
            contents = {f"events_{index}/0": encode_file([version]) for index in range(TABLE_COUNT)}
            contents |= {f"counted/{index}": encode_file([0] * version) for index in range(COUNTED_FILE_COUNT)}
            for name, content in contents.items():
                path = directory / str(version) / f"{name}.parquet"
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
        with Cluster(directory / "1", "--workers", "1", "--refresh-interval", "200ms") as cluster, ThreadPoolExecutor(8) as executor:
            row_counts = set()
            for round_index in range(ROUND_COUNT):
                writer = multiprocessing.get_context("fork").Process(target=exchange_directories, args=(directory, 1))
                writer.start()
                list(executor.map(lambda index: read_version(cluster, index), range(round_index, TABLE_COUNT, ROUND_COUNT)))
                writer.join()
                for _ in range(5):
                    row_counts.add(cluster.run_query("SELECT row_count FROM system.tables WHERE table_name = 'counted'")[0][0])
                    time.sleep(0.1)

            def list_wrong_tables() -> list[int]:
                return [index for index in range(TABLE_COUNT) if read_version(cluster, index) != 1]

            wait_until(lambda: not list_wrong_tables(), 10)
            return ([f"events_{index}: expected=1 actual={read_version(cluster, index)}" for index in list_wrong_tables()]
                    + [f"system.tables has row_count={count}" for count in row_counts - {0, None, COUNTED_FILE_COUNT, 2 * COUNTED_FILE_COUNT}])


run_check(find_violations)
