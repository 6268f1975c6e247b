"""A transaction reads its snapshot with the vended key of its own table, after another table has taken the name.

CONTROL=1 renames no table.
"""

import psycopg
import pyarrow as pa
from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, Request, Response, S3Server, build_s3_error, create_iceberg_table, fetch_value
from harness import IS_CONTROL, Cluster, run_check, wait_until
from pyiceberg.table import Table


def create_table(directory_name: str, amount: int) -> Table:
    rows = pa.table({"amount": [amount]})
    catalog = create_iceberg_table(rows, "s3://bucket/unused").catalog
    table = catalog.create_table(f"db.copy_{directory_name}", rows.schema, location=f"s3://bucket/lake/{directory_name}")
    table.append(rows)
    return table


class VendingCatalog(CatalogServer):
    def build_table_fields(self, name: str) -> dict[str, object]:
        directory_name = self.tables[name].location().rpartition("/")[2]
        return {"config": {"s3.access-key-id": f"key-of-{directory_name}", "s3.secret-access-key": "test", "s3.session-token": "test"}}


def find_violations() -> list[str]:
    blue, green = create_table("blue", 1), create_table("green", 2)
    violations = set()

    def check_access(request: Request) -> Response | None:
        directory_name, key = request.path.split("/")[3], request.get_credential_scope()[0]
        if key == f"key-of-{directory_name}":
            return None
        if directory_name == "blue":
            violations.add(f"a file of table=blue was requested with {key=}")
        return build_s3_error(403, "AccessDenied")

    with S3Server() as server, VendingCatalog({"events": blue, "events_new": green}) as catalog:
        server.intercept_request = check_access
        with (Cluster(f"{CATALOG_URL}?namespace=db", *S3_OPTIONS, "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms",
                      env=NODE_CREDENTIALS) as cluster, cluster.connect() as connection):
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT 1 FROM events LIMIT 0")
            if not IS_CONTROL:
                catalog.tables = {"events_old": blue, "events": green}
                queries = ("SELECT sum(amount) FROM events", "SELECT 1 FROM system.tables WHERE table_name = 'events_old'")
                if not wait_until(lambda: [fetch_value(cluster, sql) for sql in queries] == [2, 1], 60):
                    raise RuntimeError("the renames are not visible after 60 s")
            try:
                actual: object = connection.execute("SELECT sum(amount) FROM events").fetchall()
            except psycopg.Error as error:
                actual = f"{error.sqlstate}: {error}"
            if actual != [(1,)]:
                violations.add(f"the transaction's sum: expected=1 {actual=}")
    return sorted(violations)


run_check(find_violations)
