"""The key in a catalog's `config` signs the requests for all files of its table, also outside the table's location.

One table has a file that add_files has registered in place, and another has had its `write.data.path` changed.
CONTROL=1 puts all files below the table's location.
"""

import pyarrow as pa
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, S3Server, build_s3_error, create_iceberg_table,
                         fetch_value, put_parquet_object)
from harness import IS_CONTROL, Cluster, run_check
from pyiceberg.table import Table

VENDED_CONFIG = {"s3.access-key-id": "vended-key", "s3.secret-access-key": "test", "s3.session-token": "test"}
ROWS = pa.table({"amount": [1, 2]})


class VendingCatalog(CatalogServer):
    def build_table_fields(self, name: str) -> dict[str, object]:
        return {"config": VENDED_CONFIG}


def get_directory(table: Table, name: str) -> str:
    return f"{table.location()}/{name}" if IS_CONTROL else f"s3://bucket/{name}"


def create_imported_table() -> Table:
    table = create_iceberg_table(ROWS, "s3://bucket/first_warehouse")
    location = get_directory(table, "landing") + "/part-0.parquet"
    put_parquet_object(location.removeprefix("s3://bucket/"), {"amount": [3, 3]})
    table.add_files([location])
    return table


def create_moved_table() -> Table:
    table = create_iceberg_table(ROWS, "s3://bucket/second_warehouse")
    for name in ("data_2025", "data_2026"):
        table.transaction().set_properties({"write.data.path": get_directory(table, name)}).commit_transaction()
        table.append(ROWS)
    return table


def find_violations() -> list[str]:
    tables = {"imported": create_imported_table(), "moved": create_moved_table()}
    with S3Server() as server, VendingCatalog(tables):
        server.intercept_request = lambda request: (
            None if request.get_credential_scope()[0] == "vended-key" else build_s3_error(403, "AccessDenied"))
        location = f"{CATALOG_URL}?namespace=db&header.X-Iceberg-Access-Delegation=vended-credentials"
        with Cluster(location, *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster:
            return [f"table={name} expected=9 {actual=}" for name in tables
                    if (actual := fetch_value(cluster, f"SELECT sum(amount) FROM {name}")) != 9]


run_check(find_violations)
