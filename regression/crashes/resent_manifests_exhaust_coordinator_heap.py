"""Concurrent light queries of a table with many small files are answered or refused, and do not end the coordinator.

CONTROL=1 runs the same queries from one client.
"""

import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = int(os.environ.get("FILE_COUNT", "40000"))
MEMORY = os.environ.get("MEMORY", "128MB")
CLIENT_COUNT = 1 if IS_CONTROL else int(os.environ.get("CLIENT_COUNT", "100"))
QUERY_COUNT = 10 if IS_CONTROL else 2 * CLIENT_COUNT
FILES_PER_DIRECTORY = 1000


def count_rows(cluster: Cluster) -> int | str:
    try:
        with cluster.connect(options="-c sluice.tenant=2") as connection:
            return connection.execute("SELECT count(*) FROM events").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        for hour in range(FILE_COUNT // FILES_PER_DIRECTORY):
            source = directory / f"{hour}.parquet"
            pq.write_table(pa.table({"tenant_id": [1, 2, 3]}), source)
            partition = directory / "data" / "events" / f"hour={hour}"
            partition.mkdir(parents=True)
            for _ in range(FILES_PER_DIRECTORY):
                os.link(source, partition / f"part-00000-{uuid.uuid4()}-c000.snappy.parquet")
        with Cluster(directory / "data", "--workers", "1", "--memory", MEMORY) as cluster:
            for _ in range(3):
                start_time = time.monotonic()
                print(f"row_count={count_rows(cluster)} elapsed_seconds={time.monotonic() - start_time:.2f}")
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                results = set(executor.map(count_rows, [cluster] * QUERY_COUNT))
            return ([f"{log.parent.name} ended with OutOfMemoryError" for log in cluster.state_directory.glob("*/node.log")
                     if "OutOfMemoryError" in log.read_text()]
                    + [f"result={result}" for result in results - {FILE_COUNT, "53000", "53200", "53300"}])


run_check(find_violations)
