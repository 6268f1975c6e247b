"""One statement on `system.queries` must not end a coordinator.

Trigger: each of two coordinators has a history of statements and errors of 8,192 Japanese characters. One client counts its rows.
Promises: B10, B11.
Expected: the count, and all nodes keep running.
Cause: nothing bounded the texts in the coordinators' reports, which the rows, the start message and its buffer copy.
CONTROL=1 uses texts of 100 characters.
"""

import contextlib
import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
COORDINATOR_COUNT = int(os.environ.get("COORDINATOR_COUNT", "2"))
TEXT = os.environ.get("CHARACTER", "語") * (100 if IS_CONTROL else 8200)


def fill_history(cluster: Cluster, coordinator_index: int) -> None:
    with cluster.connect(coordinator_index) as connection:
        for index in range(256):
            connection.execute(f"SELECT {index} /* {TEXT} */")
            for sql in (f"SELECT '{index}{TEXT}'::integer", f"SELECT '{index}{TEXT}'::date", f'SELECT "{index}{TEXT}"'):
                with contextlib.suppress(psycopg.DataError, psycopg.ProgrammingError):
                    connection.execute(sql)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1]}), data / "events/0.parquet")
        with Cluster(data, "--workers", "1", "--coordinators", str(COORDINATOR_COUNT), "--memory", MEMORY) as cluster:
            for coordinator_index in range(COORDINATOR_COUNT):
                fill_history(cluster, coordinator_index)
            try:
                [(row_count,)] = cluster.run_query("SELECT count(*) FROM system.queries WHERE error_message LIKE 'invalid input syntax%'")
                violations = [] if row_count > 256 else [f"{row_count=}, expected over 256"]
            except psycopg.Error as error:
                violations = [f"sqlstate={error.sqlstate}: {error}"]
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()] + violations


run_check(find_violations)
