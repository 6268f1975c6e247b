"""On S3, light queries succeed for the tenants that are just being compacted, although removals never pause.

CONTROL=1 keeps the inputs of the compactions.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Cluster, run_check
from s3_mock import S3Server, prepare_compaction

TENANT_COUNT = 400
# The last exact snapshot expires, and the first partial one is built.
WARM_UP_SECONDS = 12
ROUND_COUNT = 30


def check_tenant(cluster: Cluster, tenant: int) -> str | None:
    try:
        rows = cluster.run_query(f"SELECT count(DISTINCT value) FROM events WHERE tenant_id = {tenant}")
    except psycopg.Error as error:
        return f"tenant_id={tenant}: sqlstate={error.sqlstate} {error}"
    return None if rows == [(2,)] else f"tenant_id={tenant}: expected=2 actual={rows}"


def find_violations() -> list[str]:
    with S3Server() as server, ThreadPoolExecutor(2 * ROUND_COUNT) as executor:
        get_last_tenant = prepare_compaction(server, TENANT_COUNT, removes_inputs=not IS_CONTROL)
        with server.create_cluster("--refresh-interval", "1s", "--max-staleness", "10s") as cluster:
            check_tenant(cluster, 0)
            get_last_tenant()
            time.sleep(WARM_UP_SECONDS)
            checks = []
            for _ in range(ROUND_COUNT):
                checks += [executor.submit(check_tenant, cluster, max(0, get_last_tenant() - age)) for age in (0, 5)]
                time.sleep(0.3)
            return [violation for check in checks if (violation := check.result())]


run_check(find_violations)
