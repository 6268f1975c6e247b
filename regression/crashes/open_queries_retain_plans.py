"""The plans of unfinished queries count against the coordinator's memory.

Trigger: one tenant opens cursors of different statements, each with 10 branches of `SELECT *` on 500 columns.
Promises: B10, B11, M29.
Expected: a further statement is refused with 53000, another tenant's succeeds, and closing the cursors frees the limit.
Cause: only the plan cache counted a plan, and each query kept its own after the eviction.
CONTROL=1 gives all cursors one statement, so that they share a plan.
"""

import contextlib

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

COLUMN_COUNT, BRANCH_COUNT, MAX_CURSOR_COUNT = 500, 10, 30


def open_cursor(cluster: Cluster, connections: contextlib.ExitStack, tenant: int, column_index: int) -> str | None:
    """Returns the error with which the statement is refused, if any."""
    connection = connections.enter_context(contextlib.closing(cluster.connect(autocommit=False, options=f"-c sluice.tenant={tenant}")))
    branches = " UNION ALL ".join(f"SELECT * FROM events WHERE c{column_index} > {-index}" for index in range(BRANCH_COUNT))
    try:
        connection.execute(f"DECLARE open_rows CURSOR FOR SELECT * FROM ({branches}) branches, generate_series(1, 100000000) numbers")
        connection.execute("FETCH 1 FROM open_rows")
    except psycopg.errors.InsufficientResources as error:
        return str(error)
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], **{f"c{index}": [1, 2] for index in range(COLUMN_COUNT)}}), data / "events/0.parquet")
        with (Cluster(data, "--workers", "1", "--memory", "2GB", "--coordinator-memory", "256MB") as cluster,
              contextlib.ExitStack() as connections):
            errors = (open_cursor(cluster, connections, 1, 0 if IS_CONTROL else index) for index in range(MAX_CURSOR_COUNT))
            error = next(filter(None, errors), None)
            if IS_CONTROL:
                return [error] if error else []
            if error is None or "plan_bytes" not in error:
                return [f"expected=a refusal within cursor_count={MAX_CURSOR_COUNT} actual={error}"]
            if error := open_cursor(cluster, connections, 2, MAX_CURSOR_COUNT):
                return [f"another tenant was refused: {error}"]
            connections.close()
            is_freed = wait_until(lambda: open_cursor(cluster, connections, 1, MAX_CURSOR_COUNT) is None, 30)
            return [] if is_freed else ["the limit stays full after the cursors have closed"]


run_check(find_violations)
