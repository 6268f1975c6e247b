"""A table that fits with its unreadable files keeps answering for its healthy partition.

CONTROL=1 has the same number of readable files.
"""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

USABLE_BYTES = 34_300_000  # Measured at 128 MB.
FILE_BYTES = 704 + 2 * 96
DURATION_SECONDS = 30


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for day in (1, 2):
            (data / f"events/day={day}").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2]}), healthy_path := data / "events/day=1/a.parquet")
        path = data / "events/day=2/part-000000.parquet"
        failure_bytes = 72 + len(f'could not read "{path}": java.nio.file.NoSuchFileException: {path}')
        file_count = int(USABLE_BYTES / (FILE_BYTES + 1.5 * failure_bytes))
        for index in range(file_count):
            path.with_name(f"part-{index:06}.parquet").symlink_to(healthy_path if IS_CONTROL else data / "missing")
        with Cluster(data, "--workers", "1", "--coordinator-memory", "128MB") as cluster:
            outcomes = []
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                try:
                    outcome = str(cluster.run_query("SELECT count(*) FROM events WHERE day = 1")[0][0])
                except psycopg.Error as error:
                    outcome = error.sqlstate
                outcomes += [] if outcomes[-1:] == [outcome] else [outcome]
                time.sleep(0.5)
            return [] if outcomes == ["2"] else [f"{file_count=} {outcomes=}"]


run_check(find_violations)
