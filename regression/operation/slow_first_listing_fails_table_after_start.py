"""Fails if this bug returns: a coordinator starts without a healthy S3 table whose first listing takes over 15 s, and fails its queries.

Trigger: the listing of the table `events` has 100 pages, and S3 answers each after 0.25 s, as for a table of 100,000 files. No request fails.
Expected: as on afe598a6, `cluster start` returns once the table is served. A roll then keeps one coordinator that serves it.
CONTROL=1 answers each page after 0.05 s.
"""

import io
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, run_check

S3_PORT, PAGE_COUNT, PAGE_SECONDS = BASE_PORT + 90, 100, 0.05 if IS_CONTROL else 0.25
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}


def encode_file() -> bytes:
    buffer = io.BytesIO()
    pq.write_table(pa.table({"tenant_id": [1], "amount": [1]}), buffer)
    return buffer.getvalue()


FILE_BYTES = encode_file()
FIRST_LISTING_END = threading.Event()


class S3Handler(BaseHTTPRequestHandler):
    """Lists one file on each page. Only the first listing is slow, because the script needs no other."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        parameters = dict(parse_qsl(urlparse(self.path).query))
        if "list-type" not in parameters:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, FILE_BYTES[first:last + 1])
            return
        entries, is_truncated = "", False
        if parameters["prefix"] == "data/":
            entries = "<CommonPrefixes><Prefix>data/events/</Prefix></CommonPrefixes>"
        elif parameters["prefix"] == "data/events/":
            index = int(parameters.get("continuation-token", "0"))
            time.sleep(0 if FIRST_LISTING_END.is_set() else PAGE_SECONDS)
            entries = f'<Contents><Key>data/events/{index:03}.parquet</Key><Size>{len(FILE_BYTES)}</Size><ETag>"1"</ETag></Contents>'
            is_truncated = index + 1 < PAGE_COUNT
            if is_truncated:
                entries += f"<NextContinuationToken>{index + 1}</NextContinuationToken>"
            elif "delimiter" not in parameters:
                FIRST_LISTING_END.set()
        self.send_body(200, f"<ListBucketResult><Name>bucket</Name>{entries}<IsTruncated>{str(is_truncated).lower()}</IsTruncated></ListBucketResult>".encode())


def find_violations() -> list[str]:
    ThreadingHTTPServer.request_queue_size = 512
    server = ThreadingHTTPServer(("127.0.0.1", S3_PORT), S3Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    violations = []
    with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", "--memory", "256MB", env=ENVIRONMENT) as cluster:
        for sql in ("SELECT count(*) FROM events", "SELECT sum(amount) FROM events WHERE tenant_id = 1"):
            try:
                actual = cluster.run_query(sql)[0][0]
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error}"
            if actual != PAGE_COUNT:
                violations.append(f"after `cluster start`: {sql=} expected={PAGE_COUNT} {actual=}")
    return violations


run_check(find_violations)
