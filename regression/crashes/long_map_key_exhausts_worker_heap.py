"""One long key of a map must not end a worker.

Trigger: one query counts a map column whose only key is a binary value of 20 MB.
Promises: B10, B11.
Expected: the count or an error that names a limit, and both nodes keep running.
Cause: `JsonValueWriter.writeScalar` reserves the copies of a long value, but `writeKey` reserved none.
CONTROL=1 has the long string as the entry's value.
"""

import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
STRING = b"a" * int(os.environ.get("KEY_BYTES", "20000000"))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        entry = (b"a", STRING) if IS_CONTROL else (STRING, b"a")
        pq.write_table(pa.table({"tenant_id": [1], "properties": pa.array([[entry]], pa.map_(pa.binary(), pa.binary()))}),
                       data / "events/0.parquet", compression="zstd")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
            try:
                with cluster.connect(options="-c statement_timeout=9s") as connection:
                    print(connection.execute("SELECT count(properties) FROM events").fetchall())
            except psycopg.Error as error:
                print(f"sqlstate={error.sqlstate}: {error}")
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
