"""The rows of a deleted bucket or REST namespace leave the disk tier, but outlast an expired token (docs/storage.md, Erasure).

First both servers reject the node's tokens as expired, for longer than an erasure takes. Then, between two refreshes, the bucket of
the schema `sales` is deleted with its objects, as by `aws s3 rb --force`, and the namespace of `crm` is dropped with its table.
CONTROL=1 deletes the objects and the table, and keeps the bucket and the namespace.
"""

import time

import pyarrow as pa
from cache_files import MARKER, create_unique_columns, has_unique_columns, read_cache_files
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, CatalogServer, S3Server, build_catalog_error, build_s3_error,
                         create_iceberg_table, fetch_value, put_parquet_object)
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 140_000
ERASURE_TIMEOUT_SECONDS = 75
TOKEN_OUTAGE_SECONDS = 35
LOAD_QUERIES = [f"SELECT max(length(token)), max(digest) FROM {schema}.events WHERE tenant_id = 1" for schema in ("sales", "crm")]


def check_expired_tokens(cluster: Cluster, server: S3Server, catalog: CatalogServer) -> list[str]:
    expected = [fetch_value(cluster, sql) for sql in LOAD_QUERIES]
    server.intercept_request = lambda _: build_s3_error(400, "ExpiredToken")
    catalog.intercept_request = lambda _: build_catalog_error(419, "AuthenticationTimeoutException")
    time.sleep(TOKEN_OUTAGE_SECONDS)
    violations = [f"{sql} with an expired token: expected=72000 {actual=}" for sql in LOAD_QUERIES
                  if not str(actual := fetch_value(cluster, sql)).startswith("72000")]
    if not has_unique_columns(cluster.state_directory, 2 * ROW_COUNT):
        violations.append("rows have left the disk tier while the tokens were expired")
    server.intercept_request = catalog.intercept_request = lambda _: None
    if not wait_until(lambda: [fetch_value(cluster, sql) for sql in LOAD_QUERIES] == expected, 60):
        violations.append(f"the queries do not return {expected=} within 60 s of the tokens' renewal")
    return violations


def find_violations() -> list[str]:
    columns = {"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}
    put_parquet_object("sales/events/1.parquet", columns)
    tables = {"events": create_iceberg_table(pa.table(columns))}
    options = ("--schemas", f"sales=s3://bucket/sales,crm={CATALOG_URL}?namespace=db", "--workers", "1",
               "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)
    with (create_temp_directory() as root, S3Server() as server, CatalogServer(tables) as catalog,
          Cluster(root, *options, env=NODE_CREDENTIALS) as cluster):
        if not wait_until(lambda: [fetch_value(cluster, sql) for sql in LOAD_QUERIES] and has_unique_columns(cluster.state_directory, 2 * ROW_COUNT), 90):
            raise RuntimeError("the columns were not written to the disk tier within 90 s")
        if violations := check_expired_tokens(cluster, server, catalog):
            return violations
        tables.clear()
        S3_OBJECTS.clear()
        if not IS_CONTROL:
            server.intercept_request = lambda _: build_s3_error(404, "NoSuchBucket")
            catalog.intercept_request = lambda _: build_catalog_error(404, "NoSuchNamespaceException")
        if wait_until(lambda: MARKER.encode() not in read_cache_files(cluster.state_directory), ERASURE_TIMEOUT_SECONDS):
            return []
        row_count = read_cache_files(cluster.state_directory).count(MARKER.encode())
        results = [fetch_value(cluster, sql) for sql in LOAD_QUERIES]
        return [f"{row_count=} of {2 * ROW_COUNT} deleted rows are on disk after {ERASURE_TIMEOUT_SECONDS} s; {results=}"]


run_check(find_violations)
