"""A worker that lacks its data volume is not ready, and queries succeed on the others. CONTROL=1 gives it the data."""

import json
import urllib.request

from harness import BASE_PORT, IS_CONTROL, run_check
from unmounted_worker import ROW_COUNT, ROWS_PER_TENANT, TABLE_NAMES, check_sum, start_cluster


def find_violations() -> list[str]:
    violations = []
    with start_cluster() as cluster, cluster.connect() as connection:
        with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 40}/health") as response:
            if json.load(response)["ready"] and not IS_CONTROL:
                violations.append("the worker without data is ready")
        for tenant_id in range(20):
            for name in TABLE_NAMES:
                violations += check_sum(connection, name, ROW_COUNT)
                violations += check_sum(connection, f"{name} WHERE tenant_id = {tenant_id}", ROWS_PER_TENANT)
        print("queries by attempt_count:", cluster.run_query(
            "SELECT attempt_count, count(*) FROM system.queries WHERE sql LIKE 'SELECT sum%' GROUP BY 1 ORDER BY 1"))
    return violations


run_check(find_violations)
