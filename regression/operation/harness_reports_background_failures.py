"""The harness finds a background failure in a node's log, and saves thread dumps when a query times out.

No exception can be injected into a node, so the script appends the line that `BackgroundFailures` would log.
CONTROL=1 has the same steps.
"""

import contextlib

import harness
import psycopg
from harness import Cluster, create_temp_directory, run_check

ENDLESS_SQL = "SELECT max(md5(n::text)) FROM generate_series(1, 100000000000) AS series (n)"


def find_violations() -> list[str]:
    harness.MIN_DUMPED_QUERY_SECONDS = 0
    with create_temp_directory() as data, Cluster(data, "--workers", "0", "--memory", "256MB") as cluster:
        with cluster.connect(options="-c statement_timeout=1s") as connection, contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(ENDLESS_SQL)
        with next(cluster.state_directory.glob("*/node.log")).open("a") as log:
            log.write('{"level":"ERROR","source":"BackgroundFailures","message":"injected failure"}\n')
    injected_lines = [line for line in harness.background_failures if "injected failure" in line]
    for line in injected_lines:
        harness.background_failures.remove(line)
    violations = [] if len(injected_lines) == 1 else [f"expected one injected line: {injected_lines=}"]
    return violations + ([] if any("sluice-compute" in dump for dump in harness.thread_dumps) else [f"no stacks in {harness.thread_dumps=}"])


run_check(find_violations)
