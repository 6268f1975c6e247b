"""Without --s3-instance-role, a node with a web identity never contacts the instance metadata service.

The script runs in a network namespace that has only loopback, so a request can reach only the mock server.

CONTROL=1 sets AWS_REGION.
"""

import io
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlparse

import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, create_temp_directory, run_check

if os.environ.get("IN_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "IN_NETWORK_NAMESPACE": "1"})

MOCK_PORT = BASE_PORT + 50
MOCK_URL = f"http://127.0.0.1:{MOCK_PORT}"
KEY = "data/events/a.parquet"
CREDENTIALS = """<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>
<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""


class MockHandler(BaseHTTPRequestHandler):
    """Implements ListObjectsV2 and ranged GetObject for one object, AssumeRoleWithWebIdentity, and the metadata service."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self) -> None:
        self.server.metadata_paths.append(self.path)
        self.send_body(200, b"token")

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.is_sts_answering.wait()
        self.send_body(200, CREDENTIALS.encode())

    def do_GET(self) -> None:
        parameters, content = dict(parse_qsl(urlparse(self.path).query)), self.server.content
        if self.path.startswith("/latest/"):
            self.server.metadata_paths.append(self.path)
            self.send_body(200, b'{"region": "us-east-1"}')
        elif "list-type" in parameters:
            entry = f'<Contents><Key>{KEY}</Key><Size>{len(content)}</Size><ETag>"1"</ETag></Contents>'
            if "delimiter" in parameters and parameters["prefix"] == "data/":
                entry = "<CommonPrefixes><Prefix>data/events/</Prefix></CommonPrefixes>"
            elif not KEY.startswith(parameters["prefix"]):
                entry = ""
            self.send_body(200, f"<ListBucketResult>{entry}<IsTruncated>false</IsTruncated></ListBucketResult>".encode())
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, content[first:last + 1])


class MockServer(ThreadingHTTPServer):
    def handle_error(self, *_: object) -> None:
        """Ignores the connections that the node resets."""


def start_mock_server() -> MockServer:
    output = io.BytesIO()
    pq.write_table(pa.table({"value": range(1000)}), output)
    server = MockServer(("127.0.0.1", MOCK_PORT), MockHandler)
    server.content, server.metadata_paths, server.is_sts_answering = output.getvalue(), [], threading.Event()
    server.is_sts_answering.set()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def create_environment(directory: Path) -> dict[str, str]:
    """Returns a web identity whose STS and metadata endpoints are the mock server."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    (directory / "token").write_text("pod-token")
    return {"AWS_WEB_IDENTITY_TOKEN_FILE": str(directory / "token"), "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/reader",
            "AWS_CONFIG_FILE": str(directory / "absent"), "AWS_SHARED_CREDENTIALS_FILE": str(directory / "absent"),
            "AWS_ENDPOINT_URL_STS": MOCK_URL, "AWS_EC2_METADATA_SERVICE_ENDPOINT": MOCK_URL}


def find_violations() -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    server = start_mock_server()
    with create_temp_directory() as directory:
        environment = create_environment(directory) | ({"AWS_REGION": "eu-west-1"} if IS_CONTROL else {})
        options = ["--s3-endpoint", MOCK_URL, "--s3-region", "eu-west-1", "--workers", "0", "--memory", "256MB"]
        with Cluster("s3://bucket/data", *options, env=environment) as cluster:
            if (rows := cluster.run_query("SELECT sum(value) FROM events")) != [(499500,)]:
                raise RuntimeError(f"unexpected rows={rows}")
    return [f"the metadata service received path={path}" for path in server.metadata_paths]


run_check(find_violations)
