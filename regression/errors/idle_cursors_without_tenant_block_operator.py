"""Idle cursors of one session without a tenant do not make a coordinator refuse the statements that would find that session.

It opens cursors of different statements until one is refused, first wide and then narrow ones. CONTROL=1 gives it a tenant.
"""

import contextlib
import itertools

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

COLUMN_COUNT = 500
MAX_CURSOR_COUNT = 8


def open_cursors(connection: psycopg.Connection, indexes: itertools.count) -> int:
    """Returns the number of cursors that have opened."""
    cursor_count = 0
    for branch_count, column_count in ((10, 500), (2, 500), (1, 200), (1, 20), (1, 1)):
        for index in itertools.islice(indexes, MAX_CURSOR_COUNT):
            columns = ", ".join(f"c{column}" for column in range(column_count))
            branches = " UNION ALL ".join(f"SELECT {columns} FROM events WHERE c{index} > {-branch}" for branch in range(branch_count))
            try:
                with connection.transaction():
                    connection.execute(f"DECLARE rows_{index} CURSOR FOR SELECT * FROM ({branches}) branches, generate_series(1, 100000000) numbers")
                    connection.execute(f"FETCH 1 FROM rows_{index}")
                cursor_count += 1
            except psycopg.errors.InsufficientResources as error:
                print(f"{branch_count=} {column_count=} {cursor_count=} {error}")
                break
    return cursor_count


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2, 3], **{f"c{index}": [1, 2, 3] for index in range(COLUMN_COUNT)}}), data / "events/0.parquet")
        with (Cluster(data, "--workers", "1", "--memory", "2GB", "--coordinator-memory", "256MB") as cluster,
              contextlib.ExitStack() as stack):
            indexes = itertools.count()
            for options in ("-c sluice.tenant=1" if IS_CONTROL else "",):
                connection = stack.enter_context(contextlib.closing(cluster.connect(autocommit=False, options=options)))
                process_id = connection.execute("SELECT pg_backend_pid()").fetchone()[0]
                print(f"{options=} cursor_count={open_cursors(connection, indexes)}")
            violations = []
            for options, sql in (("-c sluice.tenant=3", "SELECT c1, count(*), sum(c2) FROM events WHERE c3 > 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
                                 ("", "SELECT c1, count(*), sum(c2) FROM events WHERE tenant_id = 3 GROUP BY 1 ORDER BY 2 DESC LIMIT 10"),
                                 ("", "SELECT pid, state, query FROM pg_stat_activity"),
                                 ("", "SELECT * FROM system.queries"),
                                 ("", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'"),
                                 ("", f"SELECT pg_terminate_backend({process_id})")):
                try:
                    with cluster.connect(options=options) as connection:
                        connection.execute(sql).fetchall()
                except psycopg.Error as error:
                    violations.append(f"{options=} {sql=} sqlstate={error.sqlstate} {error}")
            return violations


run_check(find_violations)
