"""Rows that an Iceberg commit has deleted leave the disk tier again after a transaction has read them from its snapshot.

CONTROL=1 reads them before the commit.
"""

import contextlib
import random
import time
from pathlib import Path

import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

ROW_COUNT = 150_000
MARKER = "deleted-customer-"
# The coordinator retains a removed file for 15 s.
RETENTION_SECONDS = 18
QUERY = "SELECT max(length(token)) FROM events WHERE tenant_id = 1"


def is_stored(state_directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(MARKER.encode() in path.read_bytes() for path in state_directory.glob("*/cache/**/*.segment"))
    return True


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        # The random bytes keep the column uncompressed, so that every stored value shows the marker.
        generator = random.Random(1)
        tokens = [MARKER.encode() + generator.randbytes(64) for _ in range(ROW_COUNT)]
        rows = pa.table({"tenant_id": [1] * ROW_COUNT, "token": tokens})
        table = catalog.create_table("db.events", rows.schema, f"file://{directory}/data/events")
        table.append(rows)
        with (Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster,
              cluster.connect() as connection):
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT * FROM events LIMIT 0")
            if not IS_CONTROL:
                table.delete()
                time.sleep(RETENTION_SECONDS)
            if not wait_until(lambda: connection.execute(QUERY).fetchall() and is_stored(cluster.state_directory), 60):
                raise RuntimeError("the column was not written to the disk tier within 60 s")
            connection.execute("COMMIT")
            if IS_CONTROL:
                table.delete()
            return [] if wait_until(lambda: not is_stored(cluster.state_directory), 45) else ["the deleted rows are still on disk"]


run_check(find_violations)
