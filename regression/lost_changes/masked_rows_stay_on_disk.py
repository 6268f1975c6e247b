"""Rows that an Iceberg delete file masks leave the disk tier, although their data file stays.

All rows but one are deleted. CONTROL=1 removes their data file instead.
"""

import pyarrow as pa
from cache_files import LOAD_QUERY, MARKER, create_unique_columns, has_unique_columns, read_cache_files
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from iceberg_commits import append_deletes, append_file, publish_metadata, write_file
from pyiceberg.catalog.sql import SqlCatalog

ROW_COUNT = 300_000
ERASURE_TIMEOUT_SECONDS = 40


def add_field_ids(rows: pa.Table) -> pa.Table:
    return rows.cast(pa.schema(field.with_metadata({"PARQUET:field_id": str(number)}) for number, field in enumerate(rows.schema, 1)))


def find_violations() -> list[str]:
    rows = pa.table({"is_deleted": [0] + [1] * (ROW_COUNT - 1), "tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)})
    with create_temp_directory() as directory:
        metadata_directory = directory / "data/events/metadata"
        metadata_directory.mkdir(parents=True)
        catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{directory}/warehouse")
        catalog.create_namespace("db")
        table = catalog.create_table("db.events", rows.schema)
        append_file(table, write_file(directory / "rows.parquet", add_field_ids(rows)))
        publish_metadata(table, metadata_directory / "v1.metadata.json", ["append"])
        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster:
            if not wait_until(lambda: cluster.run_query(LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 120):
                raise RuntimeError("the columns were not written to the disk tier within 120 s")
            if IS_CONTROL:
                table.delete()
            else:
                append_deletes(table, directory / "deletes.parquet", add_field_ids(pa.table({"is_deleted": [1]})))
            publish_metadata(table, metadata_directory / "v2.metadata.json", ["append", "delete"])
            if not wait_until(lambda: cluster.run_query("SELECT count(*) <= 1 FROM events") == [(True,)], 60):
                raise RuntimeError("the deletion did not become visible within 60 s")

            def count_markers() -> int:
                return read_cache_files(cluster.state_directory).count(MARKER.encode())

            is_erased = wait_until(lambda: count_markers() <= 1, ERASURE_TIMEOUT_SECONDS)
            return [] if is_erased else [f"masked rows are on disk: marker_count={count_markers()}"]


run_check(find_violations)
