"""While one coordinator cannot reach the REST catalog, workers get valid keys from the other.

After the second coordinator's keys have expired, each of 40 tables is queried for the first time through the first.
CONTROL=1 cuts no connection.
"""

import time
from pathlib import Path

import psycopg
import pyarrow as pa
from cloud_mocks import (CATALOG_PORT, CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, MockHandler, Request, Response,
                         S3Server, build_s3_error, create_iceberg_table)
from harness import IS_CONTROL, Cluster, run_check

KEY_LIFETIME_MILLIS = 12_000
TABLE_NAMES = [f"table_{index}" for index in range(40)]


def has_client_port(process_id: int, client_port: int) -> bool:
    """Returns whether the process has the connection from `client_port` to the catalog."""
    process = Path("/proc") / str(process_id)
    rows = [line.split() for name in ("tcp", "tcp6") for line in (process / "net" / name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{client_port:04X}") and row[2].endswith(f":{CATALOG_PORT:04X}")}
    for descriptor in (process / "fd").iterdir():
        try:
            if str(descriptor.readlink()) in sockets:
                return True
        except FileNotFoundError:
            continue
    return False


class FilteringHandler(MockHandler):
    def do_GET(self) -> None:
        if self.server.blocked_process_id and has_client_port(self.server.blocked_process_id, self.client_address[1]):
            self.close_connection = True
        else:
            super().do_GET()


class VendingCatalog(CatalogServer):
    blocked_process_id: int | None = None

    def build_table_fields(self, name: str) -> dict[str, object]:
        expiration_millis = int(time.time() * 1000) + KEY_LIFETIME_MILLIS
        return {"config": {"s3.access-key-id": f"key-{expiration_millis}", "s3.secret-access-key": "test",
                           "s3.session-token": "test", "s3.session-token-expires-at-ms": str(expiration_millis)}}


def check_key(request: Request) -> Response | None:
    key = request.get_credential_scope()[0]
    if not key.startswith("key-"):
        return build_s3_error(403, "AccessDenied")
    return None if int(key.removeprefix("key-")) > time.time() * 1000 else build_s3_error(400, "ExpiredToken")


def find_violations() -> list[str]:
    tables = {name: create_iceberg_table(pa.table({"amount": [1, 2]}), f"s3://bucket/{name}") for name in TABLE_NAMES}
    failures = []
    with S3Server() as server, VendingCatalog(tables) as catalog:
        server.intercept_request, catalog.RequestHandlerClass = check_key, FilteringHandler
        with Cluster(f"{CATALOG_URL}?namespace=db", *S3_OPTIONS, "--coordinators", "2", env=NODE_CREDENTIALS) as cluster:
            catalog.blocked_process_id = None if IS_CONTROL else cluster.list_nodes("coordinator")[1]["pid"]
            time.sleep(KEY_LIFETIME_MILLIS / 1000 + 1)
            with cluster.connect(coordinator_index=0) as connection:
                for name in TABLE_NAMES:
                    try:
                        if (actual := connection.execute(f"SELECT sum(amount) FROM {name}").fetchone()[0]) != 3:
                            failures.append(f"table={name} expected=3 {actual=}")
                    except psycopg.Error as error:
                        failures.append(f"table={name} sqlstate={error.sqlstate} {error.diag.message_primary}")
    return [f"failed_query_count={len(failures)} query_count={len(TABLE_NAMES)} first_error: {failures[0]}"] if failures else []


run_check(find_violations)
