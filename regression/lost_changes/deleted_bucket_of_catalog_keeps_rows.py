"""The rows of a deleted bucket leave the disk tier, also if a REST catalog lists the table (docs/storage.md, Erasure).

The bucket is deleted with its objects. The catalog, which keeps metadata in its own database, still returns the table.
CONTROL=1 also drops the namespace.
"""

import pyarrow as pa
from cache_files import LOAD_QUERY, MARKER, create_unique_columns, has_unique_columns, read_cache_files
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, CatalogServer, S3Server, build_catalog_error, build_s3_error,
                         create_iceberg_table, fetch_value)
from harness import IS_CONTROL, Cluster, run_check, wait_until

ROW_COUNT = 140_000
ERASURE_TIMEOUT_SECONDS = 75
OPTIONS = ("--workers", "1", "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)


def find_violations() -> list[str]:
    tables = {"events": create_iceberg_table(pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}))}
    with (S3Server() as server, CatalogServer(tables) as catalog,
          Cluster(f"{CATALOG_URL}?namespace=db", *OPTIONS, env=NODE_CREDENTIALS) as cluster):
        if not wait_until(lambda: fetch_value(cluster, LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 90):
            raise RuntimeError("the columns were not written to the disk tier within 90 s")
        S3_OBJECTS.clear()
        server.intercept_request = lambda _: build_s3_error(404, "NoSuchBucket")
        if IS_CONTROL:
            catalog.intercept_request = lambda _: build_catalog_error(404, "NoSuchNamespaceException")
        if wait_until(lambda: MARKER.encode() not in read_cache_files(cluster.state_directory), ERASURE_TIMEOUT_SECONDS):
            return []
        row_count = read_cache_files(cluster.state_directory).count(MARKER.encode())
        return [f"{row_count=} of {ROW_COUNT} deleted rows are on disk after {ERASURE_TIMEOUT_SECONDS} s; result={fetch_value(cluster, LOAD_QUERY)}"]


run_check(find_violations)
