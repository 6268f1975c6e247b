"""A table of many files with long paths is read or refused with 53200, and does not end its coordinator.

CONTROL=1 has the same files with short partition values.
"""

import os
import uuid

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = 48_000
FILES_PER_DIRECTORY = 1000
VALUE_LENGTH = 1 if IS_CONTROL else 160


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        for tenant in range(FILE_COUNT // FILES_PER_DIRECTORY):
            source = directory / f"{tenant}.parquet"
            pq.write_table(pa.table({"tenant_id": [tenant]}), source)
            partition = directory / "data" / "events" / f"n={tenant}" / f"a={'a' * VALUE_LENGTH}" / f"b={'b' * VALUE_LENGTH}"
            partition.mkdir(parents=True)
            for _ in range(FILES_PER_DIRECTORY):
                os.link(source, partition / f"{uuid.uuid4()}.parquet")
        with Cluster(directory / "data", "--workers", "1", "--memory", "128MB") as cluster:
            try:
                rows = cluster.run_query("SELECT count(*) FROM events")
                return [] if rows == [(FILE_COUNT,)] else [f"expected={FILE_COUNT} actual={rows}"]
            except psycopg.Error as error:
                return [f"{log.parent.name} ended with OutOfMemoryError" for log in cluster.state_directory.glob("*/node.log")
                        if "OutOfMemoryError" in log.read_text()] + ([] if error.sqlstate == "53200" else [str(error)])


run_check(find_violations)
