"""Repeating an upgrade that was interrupted during the last coordinator's drain leaves that coordinator its workers.

A session of the draining coordinator sends queries for 20 s of its 40 s. CONTROL=1 does not interrupt the upgrade.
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
            with cluster.connect(1) as connection:
                assert wait_until(lambda: is_ready(cluster, 1), 120)
                process = stack.enter_context(start_upgrade(cluster, NEXT_VERSION_ENV))
                assert wait_until(lambda: (cluster.state_directory / "coordinator-2/rolling").exists() and not is_ready(cluster, 1), 300)
                if not IS_CONTROL:
                    process.terminate()
                    process.wait()
                    process = stack.enter_context(start_upgrade(cluster, NEXT_VERSION_ENV))
                violations = list_query_failures(connection, 30, duration_seconds=20)
            return violations + check_exit_status(process)


run_check(find_violations)
