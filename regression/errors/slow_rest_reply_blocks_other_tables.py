"""A REST catalog's reply that arrives slowly delays the refresh of no other table.

CONTROL=1 delays the same reply before its first byte instead.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pyarrow as pa
from harness import BASE_PORT, IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table

CATALOG_PORT = BASE_PORT + 50
COLUMN_COUNT = 1200
CHUNK_BYTES = 2000
CHUNK_INTERVAL_SECONDS = 0.5


class CatalogHandler(BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        name = self.path.split("?")[0].split("/")[-1]
        body, is_slow = self.server.replies[name], name == "slow" and self.server.is_slow
        if is_slow and IS_CONTROL:
            time.sleep(9)
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        for offset in range(0, len(body), CHUNK_BYTES):
            self.wfile.write(body[offset:offset + CHUNK_BYTES])
            if is_slow and not IS_CONTROL:
                time.sleep(CHUNK_INTERVAL_SECONDS)


class CatalogServer(ThreadingHTTPServer):
    is_slow = False

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a node resets."""


def encode_reply(table: Table) -> bytes:
    return json.dumps({"metadata-location": table.metadata_location, "metadata": json.loads(table.metadata.model_dump_json())}).encode()


def count_rows(cluster: Cluster) -> object:
    try:
        return cluster.run_query("SELECT count(*) FROM healthy")[0][0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


def find_violations() -> list[str]:
    with create_temp_directory() as directory, CatalogServer(("127.0.0.1", CATALOG_PORT), CatalogHandler) as server:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        schema = pa.schema([(f"measurement_of_the_sensor_{index}", pa.int64()) for index in range(COLUMN_COUNT)])
        rows = pa.table({schema.names[0]: [1, 2]})
        table = catalog.create_table("db.events", schema, f"file://{directory}/events")
        table.append(rows)
        server.replies = dict.fromkeys(("slow", "healthy"), encode_reply(table)) | {
            "config": json.dumps({"defaults": {}, "overrides": {}}).encode(),
            "tables": json.dumps({"identifiers": [{"namespace": ["db"], "name": name} for name in ("slow", "healthy")]}).encode(),
        }
        table.append(rows)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = ("--workers", "0", "--memory", "256MB", "--refresh-interval", "1s", "--max-staleness", "5s")
        with Cluster(f"iceberg+http://127.0.0.1:{CATALOG_PORT}?namespace=db", *options) as cluster:
            if (actual := count_rows(cluster)) != 2:
                raise RuntimeError(f"before the fault: expected=2 actual={actual}")
            server.is_slow = True
            time.sleep(3)
            server.replies["healthy"] = encode_reply(table)
            time.sleep(10)
            actual = count_rows(cluster)
            server.is_slow = False
            return [] if actual == 4 else [f"healthy: expected=4 actual={actual}"]


run_check(find_violations)
