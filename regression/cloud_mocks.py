"""Loopback mocks of S3 and of an Iceberg REST catalog."""

import hashlib
import io
import json
import os
import re
import threading
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Self
from urllib.parse import parse_qsl, unquote, urlparse

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, Cluster
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io import FileIO, InputFile, OutputFile
from pyiceberg.table import Table

S3_PORT, CATALOG_PORT = BASE_PORT + 50, BASE_PORT + 51
S3_OPTIONS = ("--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--memory", "512MB")
CATALOG_URL = f"iceberg+http://127.0.0.1:{CATALOG_PORT}"
NODE_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "node-key", "AWS_SECRET_ACCESS_KEY": "test"}
S3_OBJECTS: dict[str, bytes] = {}

# The nodes must not inherit the caller's AWS settings or contact a metadata service.
for variable in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[variable]
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}

Response = tuple[int, bytes, dict[str, str]]


@dataclass
class Request:
    method: str
    path: str
    parameters: dict[str, str]
    headers: Message
    body: bytes

    def get_credential_scope(self) -> list[str]:
        """Returns the access key, date, region and service of the SigV4 signature, or empty strings without one."""
        match = re.search(r"Credential=([^,]+)/aws4_request", self.headers.get("Authorization", ""))
        return match[1].split("/") if match else [""] * 4


class MockHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        url = urlparse(self.path)
        request = Request(self.command, unquote(url.path), dict(parse_qsl(url.query, keep_blank_values=True)), self.headers,
                          self.rfile.read(int(self.headers.get("Content-Length", 0))))
        self.server.requests.append(request)
        status, body, headers = self.server.intercept_request(request) or self.server.build_response(request)
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_HEAD = do_POST = do_GET


class MockServer(ThreadingHTTPServer):
    """A result of `intercept_request` other than None replaces the normal response."""

    request_queue_size = 512

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), MockHandler)
        self.requests: list[Request] = []
        self.intercept_request: Callable[[Request], Response | None] = lambda _: None

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a stopped node resets."""


class S3Server(MockServer):
    """Serves S3_OBJECTS as the bucket `bucket`."""

    def __init__(self) -> None:
        super().__init__(S3_PORT)
        self.storage_classes: dict[str, str] = {}

    def build_response(self, request: Request) -> Response:
        if "list-type" in request.parameters:
            return 200, self.build_listing(request.parameters), {}
        content = S3_OBJECTS.get(request.path.removeprefix("/bucket/"))
        if content is None:
            return build_s3_error(404, "NoSuchKey")
        if "Range" not in request.headers:
            return 200, content, {"ETag": compute_entity_tag(content)}
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, content[first:last + 1], {"ETag": compute_entity_tag(content)}

    def build_listing(self, parameters: dict[str, str]) -> bytes:
        prefix = parameters["prefix"]
        objects = {key: content for key, content in sorted(S3_OBJECTS.items())
                   if key.startswith(prefix) and key > parameters.get("start-after", "")}
        if "delimiter" in parameters:
            entries = [f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                       for name in {key.removeprefix(prefix).split("/")[0] for key in objects}]
        else:
            entries = [f"<Contents><Key>{key}</Key><Size>{len(content)}</Size><ETag>{compute_entity_tag(content)}</ETag>"
                       f"<LastModified>2025-01-01T00:00:00Z</LastModified>"
                       f"<StorageClass>{self.storage_classes.get(key, 'STANDARD')}</StorageClass></Contents>"
                       for key, content in objects.items()]
        return f"<ListBucketResult><Name>bucket</Name>{''.join(entries)}<IsTruncated>false</IsTruncated></ListBucketResult>".encode()


class CatalogServer(MockServer):
    """Serves `tables` in any namespace."""

    def __init__(self, tables: dict[str, Table]) -> None:
        super().__init__(CATALOG_PORT)
        self.tables = tables

    def build_table_fields(self, name: str) -> dict[str, object]:
        """Returns further fields for the LoadTableResult of the table `name`."""
        return {}

    def build_response(self, request: Request) -> Response:
        if request.path.endswith("/config"):
            return build_json_response(200, {"defaults": {}, "overrides": {}})
        if request.path.endswith("/tables"):
            return build_json_response(200, {"identifiers": [{"namespace": ["db"], "name": name} for name in self.tables]})
        name = request.path.rsplit("/", 1)[1]
        table = self.tables[name]
        return build_json_response(200, {"metadata-location": table.metadata_location,
                                         "metadata": json.loads(table.metadata.model_dump_json()), **self.build_table_fields(name)})


class ObjectBuffer(io.BytesIO):
    def __init__(self, key: str) -> None:
        super().__init__()
        self.key = key

    def close(self) -> None:
        if not self.closed:
            S3_OBJECTS[self.key] = self.getvalue()
        super().close()


class ObjectFile(InputFile, OutputFile):
    def __init__(self, location: str) -> None:
        super().__init__(location)
        self.key = location.split("/", 3)[3]

    def __len__(self) -> int:
        return len(S3_OBJECTS[self.key])

    def exists(self) -> bool:
        return self.key in S3_OBJECTS

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(S3_OBJECTS[self.key])

    def create(self, overwrite: bool = False) -> io.BytesIO:
        return ObjectBuffer(self.key)

    def to_input_file(self) -> InputFile:
        return self


class ObjectFileIO(FileIO):
    """Makes PyIceberg read and write S3_OBJECTS directly."""

    def new_input(self, location: str) -> InputFile:
        return ObjectFile(location)

    def new_output(self, location: str) -> OutputFile:
        return ObjectFile(location)

    def delete(self, location: str) -> None:
        del S3_OBJECTS[ObjectFile(location).key]


def create_iceberg_table(rows: pa.Table, warehouse: str = "s3://bucket/warehouse") -> Table:
    catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=warehouse, **{"py-io-impl": "cloud_mocks.ObjectFileIO"})
    catalog.create_namespace("db")
    table = catalog.create_table("db.events", rows.schema)
    table.append(rows)
    return table


def put_parquet_object(key: str, columns: dict[str, list]) -> None:
    with ObjectBuffer(key) as output:
        pq.write_table(pa.table(columns), output)


def compute_entity_tag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


def build_s3_error(status: int, code: str) -> Response:
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), {}


def build_json_response(status: int, document: dict) -> Response:
    return status, json.dumps(document).encode(), {"Content-Type": "application/json"}


def build_catalog_error(status: int, error_type: str) -> Response:
    return build_json_response(status, {"error": {"message": error_type, "type": error_type, "code": status}})


def fetch_value(cluster: Cluster, sql: str) -> object:
    """Returns the first value of the result, or the SQLSTATE and message of the error."""
    try:
        return cluster.run_query(sql)[0][0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"
