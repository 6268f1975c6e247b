"""A vended key signs only the requests of its own table, whatever its prefix covers.

The prefix of `events` also matches `events_archive`, and that of `orders` matches `crm.accounts` of another catalog. Neither
of the two has a vended key. S3 accepts a vended key only for its own table, and the node's key for the two others.
CONTROL=1 ends each vended prefix with the table's location and a slash.
"""



import pyarrow as pa
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, Request, Response, S3Server, build_json_response, build_s3_error, create_iceberg_table, fetch_value)
from harness import IS_CONTROL, Cluster, run_check
from pyiceberg.table import Table

ROWS = pa.table({"amount": [1, 2]})
VENDED_TABLE_NAMES = ("events", "orders")


def create_table(name: str) -> Table:
    catalog = create_iceberg_table(ROWS, "s3://bucket/unused").catalog
    table = catalog.create_table(f"db.copy_{name}", ROWS.schema, location=f"s3://bucket/lake/{name}")
    table.append(ROWS)
    return table


class VendingCatalog(CatalogServer):
    """Serves `accounts` in the namespace `crm`, and the other tables in `db`."""

    def build_response(self, request: Request) -> Response:
        if not request.path.endswith("/tables"):
            return super().build_response(request)
        names = [name for name in self.tables if (name == "accounts") == ("/crm/" in request.path)]
        return build_json_response(200, {"identifiers": [{"namespace": ["db"], "name": name} for name in names]})

    def build_table_fields(self, name: str) -> dict[str, object]:
        if name not in VENDED_TABLE_NAMES:
            return {}
        location = self.tables[name].location()
        prefix = f"{location}/" if IS_CONTROL else {"events": location, "orders": "s3"}[name]
        config = {"s3.access-key-id": f"key-of-{name}", "s3.secret-access-key": "test", "s3.session-token": "test"}
        return {"storage-credentials": [{"prefix": prefix, "config": config}]}


def find_violations() -> list[str]:
    tables = {name: create_table(name) for name in ("events", "events_archive", "orders", "accounts")}
    refused_keys_by_table: dict[str, set[str]] = {name: set() for name in tables}

    def check_access(request: Request) -> Response | None:
        name, key = request.path.split("/")[3], request.get_credential_scope()[0]
        if key == (f"key-of-{name}" if name in VENDED_TABLE_NAMES else "node-key"):
            return None
        refused_keys_by_table[name].add(key)
        return build_s3_error(403, "AccessDenied")

    violations = []
    with S3Server() as server, VendingCatalog(tables):
        server.intercept_request = check_access
        with Cluster(f"{CATALOG_URL}?namespace=db", "--schemas", f"crm={CATALOG_URL}?namespace=crm", *S3_OPTIONS,
                     env=NODE_CREDENTIALS) as cluster:
            for name in ("events", "events_archive", "orders", "crm.accounts"):
                if (actual := fetch_value(cluster, f"SELECT sum(amount) FROM {name}")) != 3:
                    refused_keys = sorted(refused_keys_by_table[name.removeprefix("crm.")])
                    violations.append(f"table={name} {refused_keys=} expected=3 {actual=}")
    return violations


run_check(find_violations)
