"""The rollback of an upgrade that was interrupted while both halves serve leaves the first half's coordinator its workers.

A session of that coordinator sends queries for 30 s, and may stay for 40 s of its drain. CONTROL=1 lets the upgrade finish.
"""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from upgrades import NEXT_VERSION_ENV, OPTIONS, check_exit_status, is_ready, list_query_failures, start_upgrade


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster, contextlib.ExitStack() as stack:
            log_path = cluster.state_directory / "coordinator-1/node.log"
            with start_upgrade(cluster, NEXT_VERSION_ENV) as process:
                if not IS_CONTROL:
                    assert wait_until(lambda: log_path.read_text().count('"node starting"') == 2, 300), "the coordinator was not replaced"
                    process.terminate()
            assert wait_until(lambda: is_ready(cluster, 0), 120)
            with cluster.connect(0) as connection:
                process = stack.enter_context(start_upgrade(cluster, {}))
                violations = list_query_failures(connection, 30, duration_seconds=30)
            return violations + check_exit_status(process)


run_check(find_violations)
