"""A query reads one version of a table whose symbolic link was switched quickly between two directories.

Their files have equal names and sizes. CONTROL=1 leaves out the switches.
"""

import io
import random
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

FILE_COUNT = 300
DURATION_SECONDS = 35


def publish_version(data: Path, version: int) -> None:
    (data / ".next").symlink_to(f".version-{version}")
    (data / ".next").rename(data / "events")


def read_sum(cluster: Cluster) -> int | str:
    try:
        return cluster.run_query("SELECT sum(version) FROM events")[0][0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for version in (1, 2):
            buffer = io.BytesIO()
            pq.write_table(pa.table({"version": [version]}), buffer)
            (data / f".version-{version}").mkdir()
            for index in range(FILE_COUNT):
                (data / f".version-{version}" / f"{index}.parquet").write_bytes(buffer.getvalue())
        publish_version(data, 1)
        with Cluster(data, "--workers", "1", "--refresh-interval", "100ms") as cluster:
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                end_time = time.monotonic() + 0.3
                while not IS_CONTROL and time.monotonic() < end_time:
                    for version in (2, 1):
                        publish_version(data, version)
                        time.sleep(random.uniform(0, 0.004))
                time.sleep(0.5)
                if not wait_until(lambda: read_sum(cluster) == FILE_COUNT, 8):
                    return [f"sum(version) 8 s after the last switch: expected={FILE_COUNT} actual={read_sum(cluster)}"]
    return []


run_check(find_violations)
