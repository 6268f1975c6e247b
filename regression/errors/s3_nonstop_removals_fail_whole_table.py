"""On S3, a query of all tenants succeeds although each listing overlaps a compaction.

CONTROL=1 keeps the inputs of the compactions.
"""

import time

import psycopg
from harness import IS_CONTROL, run_check
from s3_mock import S3Server, prepare_compaction

TENANT_COUNT = 100
DURATION_SECONDS = 15


def find_violations() -> list[str]:
    with S3Server() as server:
        start_compaction = prepare_compaction(server, TENANT_COUNT, removes_inputs=not IS_CONTROL)
        with server.create_cluster("--refresh-interval", "1s", "--max-staleness", "8s") as cluster:
            start_compaction()
            time.sleep(DURATION_SECONDS)
            try:
                rows = cluster.run_query("SELECT count(DISTINCT value) FROM events")
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} {error}"]
            return [] if rows == [(2 * TENANT_COUNT,)] else [f"expected={2 * TENANT_COUNT} actual={rows}"]


run_check(find_violations)
