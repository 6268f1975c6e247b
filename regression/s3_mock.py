"""An S3 server in the script's process, with ListObjectsV2 and ranged GetObject for the bucket `bucket`."""

import io
import threading
import time
import zlib
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlparse

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, Cluster

S3_PORT = BASE_PORT + 50
TABLE_PREFIX = "data/events/"


class S3Server(ThreadingHTTPServer):
    """Each page of a listing is atomic. `before_page` receives the key after which a page of the table starts."""

    request_queue_size = 512

    def __init__(self, page_key_count: int = 1000) -> None:
        super().__init__(("127.0.0.1", S3_PORT), S3Handler)
        self.page_key_count = page_key_count
        self.before_page: Callable[[str], None] = lambda _: None
        self.objects: dict[str, tuple[bytes, float]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def put_file(self, name: str, columns: dict[str, list[int]], upload_time: float | None = None) -> None:
        output = io.BytesIO()
        pq.write_table(pa.table(columns), output)
        self.objects[TABLE_PREFIX + name] = (output.getvalue(), time.time() if upload_time is None else upload_time)

    def delete_file(self, name: str) -> None:
        del self.objects[TABLE_PREFIX + name]

    def create_cluster(self, *options: str) -> Cluster:
        return Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", "--memory", "512MB",
                       *options, env={"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"})

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a stopped node resets."""


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Server

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        url = urlparse(self.path)
        parameters = dict(parse_qsl(url.query))
        if "list-type" in parameters:
            self.send_body(200, self.build_listing(parameters))
        elif (stored := self.server.objects.get(unquote(url.path).removeprefix("/bucket/"))) is None:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, stored[0][first:last + 1])

    def build_listing(self, parameters: dict[str, str]) -> bytes:
        prefix, start_key = parameters["prefix"], parameters.get("continuation-token") or parameters.get("start-after", "")
        if prefix == TABLE_PREFIX:
            self.server.before_page(start_key.removeprefix(prefix))
        objects = dict(self.server.objects)
        keys = sorted(key for key in objects if key.startswith(prefix) and key > start_key)
        trailer = "<IsTruncated>false</IsTruncated>"
        if "delimiter" in parameters:
            entries = [f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                       for name in {key.removeprefix(prefix).split("/")[0] for key in keys}]
        else:
            page_keys = keys[:self.server.page_key_count]
            entries = [f"<Contents><Key>{key}</Key><Size>{len(objects[key][0])}</Size>"
                       f'<ETag>"{zlib.crc32(objects[key][0])}"</ETag><LastModified>'
                       f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(objects[key][1]))}</LastModified></Contents>"
                       for key in page_keys]
            if len(page_keys) < len(keys):
                trailer = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page_keys[-1]}</NextContinuationToken>"
        header = f"<Name>bucket</Name><Prefix>{prefix}</Prefix><KeyCount>{len(entries)}</KeyCount>"
        return f"<ListBucketResult>{header}{''.join(entries)}{trailer}</ListBucketResult>".encode()


def find_gaps(server: S3Server, writer: Callable[[str], None], last_number: int,
              refresh_interval: str = "2s", timeout_seconds: int = 60) -> list[str]:
    """Runs `writer` before each page, until the table has `last_number`. Each answer must have a prefix of the numbers."""
    query = "SELECT count(DISTINCT number), max(number) FROM events"
    with server.create_cluster("--refresh-interval", refresh_interval) as cluster, cluster.connect() as connection:
        connection.execute(query)
        server.before_page = writer
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            try:
                count, last = connection.execute(query).fetchall()[0]
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} {error}"]
            if count != last + 1:
                return [f"count(DISTINCT number): expected={last + 1} actual={count}"]
            if last >= last_number:
                return []
            time.sleep(0.05)
        return [f"last_number={last_number} did not become visible"]


def prepare_compaction(server: S3Server, tenant_count: int, removes_inputs: bool) -> Callable[[], int]:
    """Gives each tenant two files, and compacts the next tenant's before each page, from the first call of the result.

    That returns the last compacted tenant. Tenant 0 is never compacted, and the others are again after a round.
    """
    names = {tenant: [f"tenant_id={tenant}/input-{index}.parquet" for index in (0, 1)] for tenant in range(tenant_count)}
    for tenant, inputs in names.items():
        for index, name in enumerate(inputs):
            server.put_file(name, {"value": [2 * tenant + index]}, upload_time=0)
    compacted_tenants = [0]

    def compact_tenant(_: str) -> None:
        time.sleep(0.2)
        tenant = compacted_tenants[-1] % (tenant_count - 1) + 1
        inputs, names[tenant] = names[tenant], [f"tenant_id={tenant}/output-{len(compacted_tenants)}.parquet"]
        server.put_file(names[tenant][0], {"value": [2 * tenant, 2 * tenant + 1]})
        for name in inputs if removes_inputs else []:
            server.delete_file(name)
        compacted_tenants.append(tenant)

    def get_last_tenant() -> int:
        server.before_page = compact_tenant
        return compacted_tenants[-1]

    return get_last_tenant
