"""Idle cursors of many tenants do not make a coordinator refuse a further tenant's light query.

Each tenant opens cursors of different statements, and changes to narrower ones after each refusal. CONTROL=1 has only five tenants.
"""

import contextlib
import itertools

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MAX_TENANT_COUNT = 5 if IS_CONTROL else 100
MAX_CURSOR_COUNT = 8
COLUMN_COUNTS = (500, 100, 20, 4, 1)
LIGHT_SQL = "SELECT c1, count(*), sum(c2) FROM events WHERE c3 > 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 10"


def open_cursors(connection: psycopg.Connection, indexes: itertools.count, branch_count: int) -> None:
    for column_count in COLUMN_COUNTS:
        columns = ", ".join(f"c{column}" for column in range(column_count))
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            for index in itertools.islice(indexes, MAX_CURSOR_COUNT):
                branches = " UNION ALL ".join([f"SELECT {columns} FROM events"] * branch_count)
                with connection.transaction():
                    connection.execute(f"DECLARE rows_{index} CURSOR FOR SELECT * FROM ({branches}) branches, generate_series(1, 100000000) numbers_{index}")
                    connection.execute(f"FETCH 1 FROM rows_{index}")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        tenants = range(MAX_TENANT_COUNT + 1)
        pq.write_table(pa.table({"tenant_id": tenants, **{f"c{index}": tenants for index in range(COLUMN_COUNTS[0])}}), data / "events/0.parquet")
        with Cluster(data, "--workers", "1", "--memory", "2GB", "--coordinator-memory", "128MB") as cluster, contextlib.ExitStack() as stack:
            indexes = itertools.count()
            for tenant_count in tenants[1:]:
                connection = stack.enter_context(contextlib.closing(cluster.connect(autocommit=False, options=f"-c sluice.tenant={tenant_count}")))
                connection.execute("SELECT 1")
                open_cursors(connection, indexes, 4 if tenant_count <= 2 else 1)
                try:
                    with cluster.connect(options="-c sluice.tenant=0") as light_connection:
                        light_connection.execute(LIGHT_SQL).fetchall()
                except psycopg.Error as error:
                    return [f"{tenant_count=} sqlstate={error.sqlstate} {error}"]
            return []


run_check(find_violations)
