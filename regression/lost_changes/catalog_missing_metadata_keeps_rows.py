"""The rows that an Iceberg commit removes leave the disk tier, also if a REST catalog cannot deliver its metadata.

For the new commit, the catalog answers 404 NotFoundException, or sends metadata that lacks its current snapshot.
CONTROL=1 serves the intact commit.
"""

import copy
import json

import pyarrow as pa
from cache_files import LOAD_QUERY, MARKER, create_unique_columns, has_unique_columns, read_cache_files
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, S3Server, build_catalog_error, build_json_response,
                         create_iceberg_table, fetch_value)
from harness import IS_CONTROL, Cluster, run_check, wait_until

ROW_COUNT = 140_000
ERASURE_TIMEOUT_SECONDS = 60


def check_erasure(damage: str) -> list[str]:
    table = create_iceberg_table(pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}))
    tables = {"events": copy.copy(table)}
    options = ("--workers", "1", "--refresh-interval", "500ms", "--max-staleness", "5s", *S3_OPTIONS)
    with S3Server(), CatalogServer(tables) as catalog, Cluster(f"{CATALOG_URL}?namespace=db", *options, env=NODE_CREDENTIALS) as cluster:
        if not wait_until(lambda: fetch_value(cluster, LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 60):
            raise RuntimeError("the columns were not written to the disk tier within 60 s")
        table.delete()
        response = build_catalog_error(404, "NotFoundException")
        if damage == "inconsistent":
            metadata = json.loads(table.metadata.model_dump_json())
            metadata["snapshots"].pop()
            response = build_json_response(200, {"metadata-location": table.metadata_location, "metadata": metadata})
        if not IS_CONTROL:
            catalog.intercept_request = lambda request: response if request.path.endswith("/events") else None
        tables["events"] = table
        if wait_until(lambda: MARKER.encode() not in read_cache_files(cluster.state_directory), ERASURE_TIMEOUT_SECONDS):
            return []
        return [f"{damage=}: deleted rows are on disk after {ERASURE_TIMEOUT_SECONDS} s; a query gives {fetch_value(cluster, 'SELECT count(*) FROM events')}"]


def find_violations() -> list[str]:
    return check_erasure("missing") + check_erasure("inconsistent")


run_check(find_violations)
