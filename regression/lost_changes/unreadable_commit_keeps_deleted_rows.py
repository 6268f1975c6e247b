"""The rows that an Iceberg commit removes leave the disk tier, also if its manifest list is missing (docs/storage.md, Erasure).

The store and the catalog answer throughout. CONTROL=1 keeps the manifest list.
"""

import copy

import pyarrow as pa
from cache_files import LOAD_QUERY, MARKER, create_unique_columns, has_unique_columns, read_cache_files
from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, CatalogServer, S3Server, create_iceberg_table, fetch_value
from harness import IS_CONTROL, Cluster, run_check, wait_until

ROW_COUNT = 140_000
ERASURE_TIMEOUT_SECONDS = 45


def find_violations() -> list[str]:
    table = create_iceberg_table(pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}))
    # The catalog serves the copy, so no refresh sees the commit before its manifest list is deleted.
    tables = {"events": copy.copy(table)}
    options = ("--workers", "1", "--refresh-interval", "500ms", "--max-staleness", "5s", *S3_OPTIONS)
    with S3Server(), CatalogServer(tables), Cluster(f"{CATALOG_URL}?namespace=db", *options, env=NODE_CREDENTIALS) as cluster:
        if not wait_until(lambda: fetch_value(cluster, LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 60):
            raise RuntimeError("the columns were not written to the disk tier within 60 s")
        table.delete()
        if not IS_CONTROL:
            del S3_OBJECTS[table.current_snapshot().manifest_list.removeprefix("s3://bucket/")]
        tables["events"] = table
        if wait_until(lambda: MARKER.encode() not in read_cache_files(cluster.state_directory), ERASURE_TIMEOUT_SECONDS):
            return []
        return [f"deleted rows are on disk after {ERASURE_TIMEOUT_SECONDS} s; a query gives {fetch_value(cluster, 'SELECT count(*) FROM events')}"]


run_check(find_violations)
