"""On S3, a light query keeps its answer while other tenants are compacted more often than the table can be listed.

A query of all tenants may fail with 72000, but must lack no row. CONTROL=1 adds the files, and removes none.
"""

import io
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlparse

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, run_check

TENANT_COUNT = 450
LISTING_SECONDS = 0.2
COMPACTION_INTERVAL_SECONDS = 0.1
DURATION_SECONDS = 35
S3_PORT = BASE_PORT + 50
S3_OPTIONS = ("--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", "--memory", "512MB")
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}


class S3Handler(BaseHTTPRequestHandler):
    """Implements ListObjectsV2 and ranged GetObject. A listing takes LISTING_SECONDS."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        url = urlparse(self.path)
        self.parameters, self.key = dict(parse_qsl(url.query)), unquote(url.path).removeprefix("/bucket/")
        if "list-type" in self.parameters:
            time.sleep(LISTING_SECONDS)
            self.send_body(200, self.build_listing())
        elif (content := self.server.objects.get(self.key)) is None:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, content[first:last + 1])

    def build_listing(self) -> bytes:
        objects, prefix = dict(self.server.objects), self.parameters["prefix"]
        start_key = self.parameters.get("continuation-token") or self.parameters.get("start-after", "")
        keys = sorted(key for key in objects if key.startswith(prefix) and key > start_key)
        if "delimiter" in self.parameters:
            entries = [f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                       for name in {key.removeprefix(prefix).split("/")[0] for key in keys}]
        else:
            entries = [f'<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size><ETag>"1"</ETag>'
                       f"<LastModified>{self.server.upload_times[key]}</LastModified></Contents>"
                       for key in keys[:1000]]
            if len(keys) > 1000:
                entries.append(f"<IsTruncated>true</IsTruncated><NextContinuationToken>{keys[999]}</NextContinuationToken>")
        if len(keys) <= 1000 or "delimiter" in self.parameters:
            entries.append("<IsTruncated>false</IsTruncated>")
        header = f"<Name>bucket</Name><Prefix>{prefix}</Prefix><KeyCount>{len(entries) - 1}</KeyCount>"
        return f"<ListBucketResult>{header}{''.join(entries)}</ListBucketResult>".encode()


class S3Server(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, objects: dict[str, bytes]) -> None:
        super().__init__(("127.0.0.1", S3_PORT), S3Handler)
        self.objects, self.upload_times = objects, dict.fromkeys(objects, "2020-01-01T00:00:00Z")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a stopped node resets."""


def encode_file(values: list[int]) -> bytes:
    output = io.BytesIO()
    pq.write_table(pa.table({"value": values}), output)
    return output.getvalue()


def compact_files(server: S3Server, stop: threading.Event) -> None:
    for tenant in range(1, TENANT_COUNT):
        if stop.wait(COMPACTION_INTERVAL_SECONDS):
            return
        prefix = f"data/events/tenant_id={tenant}/"
        server.upload_times[prefix + "compacted.parquet"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        server.objects[prefix + "compacted.parquet"] = encode_file([2 * tenant, 2 * tenant + 1])
        for index in () if IS_CONTROL else (0, 1):
            del server.objects[f"{prefix}{index}.parquet"]


def check_all_tenants(cluster: Cluster) -> list[str]:
    try:
        rows = cluster.run_query("SELECT count(DISTINCT value) FROM events")
    except psycopg.Error as error:
        print(f"all tenants: {error.sqlstate} {error}")
        return [] if error.sqlstate == "72000" else [f"all tenants: {error.sqlstate} {error}"]
    return [] if rows == [(2 * TENANT_COUNT,)] else [f"count(DISTINCT value): expected={2 * TENANT_COUNT} actual={rows}"]


def find_violations() -> list[str]:
    objects = {f"data/events/tenant_id={tenant}/{index}.parquet": encode_file([2 * tenant + index])
               for tenant in range(TENANT_COUNT) for index in (0, 1)}
    options = (*S3_OPTIONS, "--refresh-interval", "1s", "--max-staleness", "15s")
    with S3Server(objects) as server, Cluster("s3://bucket/data", *options, env=CREDENTIALS) as cluster:
        stop = threading.Event()
        compactor = threading.Thread(target=compact_files, args=(server, stop))
        compactor.start()
        deadline = time.monotonic() + DURATION_SECONDS
        try:
            while time.monotonic() < deadline:
                if (rows := cluster.run_query("SELECT count(*) FROM events WHERE tenant_id = 0")) != [(2,)]:
                    return [f"count(*): expected=2 actual={rows}"]
                time.sleep(0.5)
            return check_all_tenants(cluster)
        except psycopg.Error as error:
            return [f"light query: {error.sqlstate} {error}"]
        finally:
            stop.set()
            compactor.join()


run_check(find_violations)
