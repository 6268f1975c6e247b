"""Writable mocks of S3 and of an Iceberg REST catalog, and a client of the ingestion endpoint."""

import contextlib
import json
import os
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import requests
from cloud_mocks import (
    CATALOG_PORT,
    CATALOG_URL,
    NODE_CREDENTIALS,
    S3_OBJECTS,
    S3_PORT,
    MockHandler,
    MockServer,
    Request,
    Response,
    S3Server,
    build_catalog_error,
    build_json_response,
    build_s3_error,
    compute_entity_tag,
)
from harness import SLUICE, Cluster
from pyiceberg.catalog import load_catalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException, NoSuchTableError, TableAlreadyExistsError
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableRequest, StaticTable, Table
from pyiceberg.table.sorting import SortOrder

LOCATION_KINDS = ("directory", "s3", "catalog")
IO_PROPERTIES = {"py-io-impl": "cloud_mocks.ObjectFileIO"}


class ReplyLosingHandler(MockHandler):
    """Closes the connection in place of each reply that the server's `loses_reply` selects."""

    def send_response(self, code: int, message: str | None = None) -> None:
        if self.command not in ("GET", "HEAD") and self.server.loses_reply():
            self.connection.shutdown(socket.SHUT_RDWR)
            raise ConnectionAbortedError
        super().send_response(code, message)

    do_PUT = do_DELETE = MockHandler.do_GET


class WritableServer(MockServer):
    """Answers one request at a time."""

    lock = threading.Lock()
    loses_reply: Callable[[], bool] = staticmethod(lambda: False)

    def finish_request(self, request: socket.socket, client_address: tuple[str, int]) -> None:
        ReplyLosingHandler(request, client_address, self)


class WritableS3Server(WritableServer, S3Server):
    def build_response(self, request: Request) -> Response:
        key = request.path.removeprefix("/bucket/")
        with self.lock:
            if request.method == "DELETE":
                S3_OBJECTS.pop(key, None)
                return 204, b"", {}
            if request.method != "PUT":
                return super().build_response(request)
            if "If-None-Match" in request.headers and key in S3_OBJECTS:
                return build_s3_error(412, "PreconditionFailed")
            if len(request.body) < int(request.headers["Content-Length"]):
                return build_s3_error(400, "IncompleteBody")
            S3_OBJECTS[key] = request.body
            return 200, b"", {"ETag": compute_entity_tag(request.body)}

    def build_listing(self, parameters: dict[str, str]) -> bytes:
        prefix, entries = parameters["prefix"], {}
        for key, content in sorted(S3_OBJECTS.copy().items()):
            if key.startswith(prefix) and key > parameters.get("start-after", ""):
                name, slash, _ = key.removeprefix(prefix).partition("/")
                if slash and "delimiter" in parameters:
                    entries[name] = f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                else:
                    entries[key] = (f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
                                    f"<ETag>{compute_entity_tag(content)}</ETag></Contents>")
        return f"<ListBucketResult><Name>bucket</Name>{''.join(entries.values())}<IsTruncated>false</IsTruncated></ListBucketResult>".encode()


class WritableCatalogServer(WritableServer):
    """Serves the namespace `db` of a PyIceberg catalog, which checks the requirements of each commit."""

    def __init__(self, directory: Path) -> None:
        super().__init__(CATALOG_PORT)
        self.catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse="s3://bucket/warehouse", **IO_PROPERTIES)
        self.catalog.create_namespace("db")
        self.lock = threading.Lock()

    def build_response(self, request: Request) -> Response:
        if request.path.endswith("/config"):
            return build_json_response(200, {"defaults": {}, "overrides": {}})
        name = request.path.rsplit("/", 1)[1]
        with self.lock:
            try:
                if name == "tables" and request.method == "GET":
                    return build_json_response(200, {"identifiers": [
                        {"namespace": ["db"], "name": identifier[-1]} for identifier in self.catalog.list_tables("db")]})
                table = self.create_table(json.loads(request.body)) if name == "tables" else self.catalog.load_table(("db", name))
                if name != "tables" and request.method == "POST":
                    commit = CommitTableRequest.model_validate_json(
                        json.dumps({**json.loads(request.body), "identifier": {"namespace": ["db"], "name": name}}))
                    table = self.catalog.commit_table(table, commit.requirements, commit.updates)
            except NoSuchTableError:
                return build_catalog_error(404, "NoSuchTableException")
            except TableAlreadyExistsError:
                return build_catalog_error(409, "AlreadyExistsException")
            except CommitFailedException:
                return build_catalog_error(409, "CommitFailedException")
            return build_json_response(200, {"metadata-location": table.metadata_location,
                                             "metadata": json.loads(table.metadata.model_dump_json())})

    def create_table(self, body: dict) -> Table:
        return self.catalog.create_table(("db", body["name"]), Schema.model_validate(body["schema"]),
                                         sort_order=SortOrder.model_validate(body["write-order"]), properties=body["properties"])


@dataclass
class DataLocation:
    kind: str
    directory: Path
    servers: list[WritableServer]

    def get_data_option(self) -> str:
        return {"directory": f"{self.directory}/data", "s3": "s3://bucket/data", "catalog": f"{CATALOG_URL}?namespace=db"}[self.kind]

    def run_table_command(self, verb: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([SLUICE, "table", verb, "--data", self.get_data_option(), "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}",
                               *arguments], env=os.environ | NODE_CREDENTIALS, capture_output=True, text=True, check=False)

    def change_table(self, verb: str, *arguments: str) -> str:
        result = self.run_table_command(verb, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"table {verb} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def create_cluster(self, *options: str) -> Cluster:
        """Returns two coordinators and a worker."""
        return Cluster(self.get_data_option(), "--ingest", "--coordinators", "2", "--workers", "1", "--memory", "512MB",
                       "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", *options, env=NODE_CREDENTIALS)

    def load_table(self, name: str) -> Table:
        """Opens the table with PyIceberg."""
        if self.kind == "catalog":
            return load_catalog("rest", type="rest", uri=f"http://127.0.0.1:{CATALOG_PORT}", **IO_PROPERTIES).load_table(("db", name))
        return StaticTable.from_metadata(f"{self.get_data_option()}/{name}", IO_PROPERTIES if self.kind == "s3" else {})

    def list_files(self) -> list[str]:
        if self.kind == "directory":
            return [f"{directory}/{name}" for directory, _, names in os.walk(self.directory / "data") for name in names]
        return [f"s3://bucket/{key}" for key in S3_OBJECTS.copy()]


@contextlib.contextmanager
def open_location(kind: str, directory: Path) -> Iterator[DataLocation]:
    (directory / "data").mkdir()
    S3_OBJECTS.clear()
    with WritableS3Server() as s3, WritableCatalogServer(directory) as catalog:
        yield DataLocation(kind, directory, [s3, catalog])


def post_rows(cluster: Cluster, table: str, body: bytes | str, coordinator_index: int = 0, timeout_seconds: float = 60,
              **headers: str) -> requests.Response:
    """Sends a batch. An underscore in the name of a header stands for a hyphen."""
    return requests.post(f"http://127.0.0.1:{cluster.http_port + coordinator_index}/v1/tables/{table}/rows",
                         data=body.encode() if isinstance(body, str) else body, timeout=timeout_seconds,
                         headers={name.replace("_", "-"): value for name, value in headers.items()})
