"""An Iceberg table is readable if its manifest list declares one file for a manifest of three, as ClickHouse 26.7 does.

CONTROL=1 declares three files.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import MANIFEST_LIST_FILE_SCHEMAS, write_manifest_list

FILE_COUNT = 3


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        table = catalog.create_table("db.events", pa.schema({"id": pa.int64()}), f"file://{directory}/data/events")
        paths = [f"{directory}/data/events/{index}.parquet" for index in range(FILE_COUNT)]
        for index, path in enumerate(paths):
            pq.write_table(pa.table({"id": [index]}), path)
        table.add_files(paths)
        snapshot = table.snapshots()[-1]
        [manifest] = snapshot.manifests(table.io)
        count_index = [field.name for field in MANIFEST_LIST_FILE_SCHEMAS[2].fields].index("added_files_count")
        manifest[count_index] = FILE_COUNT if IS_CONTROL else 1
        table.io.delete(snapshot.manifest_list)
        output = table.io.new_output(snapshot.manifest_list)
        with write_manifest_list(2, output, snapshot.snapshot_id, None, snapshot.sequence_number, "deflate") as writer:
            writer.add_manifests([manifest])
        with Cluster(directory / "data", "--workers", "1", "--memory", "256MB") as cluster:
            try:
                rows = cluster.run_query("SELECT count(id) FROM events")
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} {error.diag.message_primary}"]
            return [] if rows == [(FILE_COUNT,)] else [f"expected={FILE_COUNT} actual={rows}"]


run_check(find_violations)
