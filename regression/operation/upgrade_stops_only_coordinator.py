"""`cluster upgrade` refuses at once, and stops nothing, if one half would lack a coordinator or a worker.

CONTROL=1 has two of each, and must succeed.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2]}), data / "events" / "a.parquet")
        for worker_count, coordinator_count in [(2, 2)] if IS_CONTROL else [(2, 1), (1, 2)]:
            with Cluster(data, "--workers", str(worker_count), "--coordinators", str(coordinator_count), "--threads", "1", "--memory", "256MB") as cluster:
                nodes, message = cluster.list_nodes(), ""
                try:
                    cluster.run_command("upgrade", "--ready-timeout", "60s")
                except RuntimeError as error:
                    message = str(error)
                is_refused = f"{worker_count=} and {coordinator_count=}" in message and cluster.list_nodes() == nodes
                if message if IS_CONTROL else not is_refused:
                    violations.append(f"{worker_count=} {coordinator_count=}: {message or 'the upgrade has restarted all nodes'}")
    return violations


run_check(find_violations)
