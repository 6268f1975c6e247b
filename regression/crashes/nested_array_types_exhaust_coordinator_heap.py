"""One statement with a deeply nested array type must not end a coordinator.

Trigger: a statement of 6 kB selects 1,600 times a value that lies in 400 ARRAY constructors.
Promises: B10, B11, R21.
Expected: the rows or 54001, and both nodes keep running.
Cause: `PlanSize` charged 50 bytes for any `DataType`, but `PlanCodec` encodes all levels of its element type at each use.
CONTROL=1 nests two levels.
"""

import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
DEPTH = 2 if IS_CONTROL else int(os.environ.get("DEPTH", "400"))
SQL = (f"SELECT {','.join(['x'] * 1600)} FROM (SELECT {'ARRAY[' * DEPTH}id{']' * DEPTH} x FROM events ORDER BY id LIMIT 2) arrays "
       "ORDER BY random()")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2, 3], "id": [1, 2, 3]}), data / "events/0.parquet")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
            try:
                with cluster.connect(options="-c statement_timeout=60s") as connection:
                    print(f"row_count={connection.execute(SQL).rowcount}")
            except psycopg.Error as error:
                print(f"sqlstate={error.sqlstate}: {error}")
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
