"""A node of 256 MB survives the large replies of an Iceberg REST catalog that ignores `snapshots=refs`.

One table has 200,000 snapshots, and is read. Another has 60 MB of properties, and fails with 53200 alone. CONTROL=1
keeps the replies small.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pyarrow as pa
from harness import BASE_PORT, IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

CATALOG_PORT = BASE_PORT + 50
SNAPSHOT_COUNT = 100 if IS_CONTROL else 200_000
PROPERTY_COUNT = 100 if IS_CONTROL else 2_000_000


class CatalogHandler(BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        body = self.server.replies[self.path.split("?")[0].split("/")[-1]]
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def encode_reply(metadata: dict) -> bytes:
    return json.dumps({"metadata-location": metadata["location"] + "/metadata/v1.metadata.json", "metadata": metadata}).encode()


def extend_history(metadata: dict) -> dict:
    (current,) = metadata["snapshots"]
    earlier = [current | {"snapshot-id": index} for index in range(1, SNAPSHOT_COUNT)]
    return metadata | {"snapshots": [*earlier, current]}


def count_rows(cluster: Cluster, table: str) -> object:
    try:
        return cluster.run_query(f"SELECT count(*) FROM {table}")[0][0]
    except psycopg.Error as error:
        return error.sqlstate or "no connection"


def find_violations() -> list[str]:
    with create_temp_directory() as directory, ThreadingHTTPServer(("127.0.0.1", CATALOG_PORT), CatalogHandler) as server:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        rows = pa.table({"id": [1, 2]})
        table = catalog.create_table("db.events", rows.schema, f"file://{directory}/events")
        table.append(rows)
        small_reply = encode_reply(json.loads(table.metadata.model_dump_json()))
        table.append(rows)
        metadata = json.loads(table.metadata.model_dump_json())
        metadata |= {"snapshots": metadata["snapshots"][-1:], "snapshot-log": []}
        large_replies = {
            "history": (encode_reply(extend_history(metadata)), 4),
            "properties": (encode_reply(metadata | {"properties": {f"property-{index}": "value" for index in range(PROPERTY_COUNT)}}),
                           4 if IS_CONTROL else "53200"),
        }
        server.replies = dict.fromkeys(large_replies, small_reply) | {
            "config": json.dumps({"defaults": {}, "overrides": {}}).encode(),
            "tables": json.dumps({"identifiers": [{"namespace": ["db"], "name": name} for name in large_replies]}).encode(),
        }
        threading.Thread(target=server.serve_forever, daemon=True).start()
        location = f"iceberg+http://127.0.0.1:{CATALOG_PORT}?namespace=db"
        with Cluster(location, "--workers", "0", "--memory", "256MB", "--refresh-interval", "2s") as cluster:
            for name, (reply, expected) in large_replies.items():
                server.replies[name] = reply
                wait_until(lambda name=name: count_rows(cluster, name) != 2, 60)
                if (actual := count_rows(cluster, name)) != expected:
                    log_lines = next(cluster.state_directory.glob("*/node.log")).read_text().splitlines()
                    return [f"{name}: expected={expected} actual={actual}: {log_lines[-1][:200]}"]
            return [] if (actual := count_rows(cluster, "history")) == 4 else [f"history: expected=4 actual={actual}"]


run_check(find_violations)
