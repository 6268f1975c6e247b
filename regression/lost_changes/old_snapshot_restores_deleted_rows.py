"""Rows that an Iceberg commit has deleted leave the disk tier again after a transaction has read them from its snapshot.

CONTROL=1 reads them before the commit.
"""

import time

import pyarrow as pa
from cache_files import LOAD_QUERY, create_unique_columns, has_unique_columns, list_remains
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

ROW_COUNT = 150_000
# The coordinator retains a removed file for 15 s.
RETENTION_SECONDS = 18


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        rows = pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)})
        table = catalog.create_table("db.events", rows.schema, f"file://{directory}/data/events")
        table.append(rows)
        with (Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster,
              cluster.connect() as connection):
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT * FROM events LIMIT 0")
            if not IS_CONTROL:
                table.delete()
                time.sleep(RETENTION_SECONDS)
            if not wait_until(lambda: connection.execute(LOAD_QUERY).fetchall() and has_unique_columns(cluster.state_directory, ROW_COUNT), 60):
                raise RuntimeError("the columns were not written to the disk tier within 60 s")
            connection.execute("COMMIT")
            if IS_CONTROL:
                table.delete()
            wait_until(lambda: not list_remains(cluster.state_directory), 45)
            return list_remains(cluster.state_directory)


run_check(find_violations)
