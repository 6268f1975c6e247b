"""Fails if this bug returns: with a few hundred S3 tables, a new file becomes visible only after several refresh intervals.

Trigger: 500 healthy tables of one file each. S3 answers each listing of a table after 0.6 s, and each read at once. The default refresh interval of 5 s.
Expected: as on afe598a6, a new file is visible within 7 s, "for each table independently, if a listing takes under about 1 s".
CONTROL=1 has 50 tables.
"""

import io
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlparse

import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, run_check

S3_PORT, TABLE_COUNT, LISTING_SECONDS = BASE_PORT + 90, 50 if IS_CONTROL else 500, 0.6
CHANGED_TABLES, MAX_DELAY_SECONDS, TIMEOUT_SECONDS = [f"t{index}" for index in range(0, 50, 10)], 7, 30
TOLERANCE_SECONDS = 2
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}


def encode_file() -> bytes:
    buffer = io.BytesIO()
    pq.write_table(pa.table({"tenant_id": [1]}), buffer)
    return buffer.getvalue()


FILE_BYTES = encode_file()
FILE_COUNTS = {f"t{index}": 1 for index in range(TABLE_COUNT)}
LATENCY_START = threading.Event()


class S3Handler(BaseHTTPRequestHandler):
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
        prefix, entries = parameters["prefix"], []
        if prefix == "data/":
            entries = [f"<CommonPrefixes><Prefix>data/{table}/</Prefix></CommonPrefixes>" for table in sorted(FILE_COUNTS)]
        elif (table := prefix.removeprefix("data/").removesuffix("/")) in FILE_COUNTS:
            time.sleep(LISTING_SECONDS if LATENCY_START.is_set() else 0)
            entries = [f'<Contents><Key>{prefix}{index}.parquet</Key><Size>{len(FILE_BYTES)}</Size><ETag>"1"</ETag></Contents>'
                       for index in range(FILE_COUNTS[table])]
        self.send_body(200, f"<ListBucketResult><Name>bucket</Name>{''.join(entries)}<IsTruncated>false</IsTruncated></ListBucketResult>".encode())


def find_violations() -> list[str]:
    ThreadingHTTPServer.request_queue_size = 1024
    server = ThreadingHTTPServer(("127.0.0.1", S3_PORT), S3Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", env=ENVIRONMENT) as cluster:
        LATENCY_START.set()
        time.sleep(10)
        FILE_COUNTS.update(dict.fromkeys(CHANGED_TABLES, 2))
        start_time, delays = time.monotonic(), {}
        while len(delays) < len(CHANGED_TABLES) and time.monotonic() - start_time < TIMEOUT_SECONDS:
            for table in CHANGED_TABLES:
                if table not in delays and cluster.run_query(f"SELECT count(*) FROM {table}") == [(2,)]:
                    delays[table] = round(time.monotonic() - start_time, 1)
            time.sleep(0.2)
    print(f"delay_seconds={delays}")
    return [f"{table=}: expected=visible within {MAX_DELAY_SECONDS} s actual_seconds={delays.get(table, f'over {TIMEOUT_SECONDS}')}"
            for table in CHANGED_TABLES if delays.get(table, TIMEOUT_SECONDS) > MAX_DELAY_SECONDS + TOLERANCE_SECONDS]


run_check(find_violations)
