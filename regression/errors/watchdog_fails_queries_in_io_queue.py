"""After a worker's crash, no query fails while it queues for the other worker's I/O threads.

250 tenants each send one cold query of a small table on slow S3. CONTROL=1 kills no worker.
"""

import concurrent.futures
import os
import signal
import time

from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, Request, S3Server, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check

TABLE_COUNT = 250
ROW_COUNT = 1000
READ_SECONDS = 0.04 if IS_CONTROL else 0.25


def delay_read(request: Request) -> None:
    if "list-type" not in request.parameters:
        time.sleep(READ_SECONDS)


def find_violations() -> list[str]:
    for index in range(TABLE_COUNT):
        put_parquet_object(f"data/events_{index}/0.parquet", {"tenant_id": [index] * ROW_COUNT, "amount": [1] * ROW_COUNT})
    with (S3Server() as s3, Cluster("s3://bucket/data", *S3_OPTIONS, "--refresh-interval", "60s", env=NODE_CREDENTIALS) as cluster,
          concurrent.futures.ThreadPoolExecutor(TABLE_COUNT) as executor):
        worker_pid = cluster.list_nodes("worker")[-1]["pid"]
        s3.intercept_request = delay_read
        start_time = time.monotonic()

        def run_query(index: int) -> tuple[object, int]:
            actual = fetch_value(cluster, f"SELECT sum(amount) FROM events_{index} WHERE tenant_id = {index}")
            return actual, round(time.monotonic() - start_time)

        futures = [executor.submit(run_query, index) for index in range(TABLE_COUNT)]
        time.sleep(3)
        os.kill(worker_pid, signal.SIGKILL)
        results = [future.result() for future in futures]
    failures = [result for result in results if result[0] != ROW_COUNT]
    return [f"failure_count={len(failures)} of query_count={TABLE_COUNT}, first_failure={failures[0]}"] if failures else []


run_check(find_violations)
