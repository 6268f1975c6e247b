"""`cluster restart` refuses, before it stops the node, if the node's S3 credentials are not in its environment.

The region is kept, and no credential is stored. CONTROL=1 restarts only with credentials.
"""

import io
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlparse

import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, run_check

S3_PORT = BASE_PORT + 50
TENANT_COUNT = 20
ROW_COUNT = 2_000
KEY = "data/events/a.parquet"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "first-key-id", "AWS_SECRET_ACCESS_KEY": "first-secret"}
# The nodes must not read this machine's profiles or contact a metadata service.
ISOLATION = {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull, "AWS_EC2_METADATA_DISABLED": "true"}


def encode_file() -> bytes:
    output = io.BytesIO()
    tenant_ids = [index * TENANT_COUNT // ROW_COUNT for index in range(ROW_COUNT)]
    pq.write_table(pa.table({"tenant_id": tenant_ids, "value": range(ROW_COUNT)}), output)
    return output.getvalue()


CONTENT = encode_file()


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        parameters = dict(parse_qsl(urlparse(self.path).query))
        if "list-type" not in parameters:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, CONTENT[first:last + 1])
            return
        entry = ""
        if "delimiter" in parameters and parameters["prefix"] == "data/":
            entry = "<CommonPrefixes><Prefix>data/events/</Prefix></CommonPrefixes>"
        elif KEY.startswith(parameters["prefix"]) and parameters.get("start-after", "") < KEY:
            entry = f'<Contents><Key>{KEY}</Key><Size>{len(CONTENT)}</Size><ETag>"1"</ETag></Contents>'
        self.send_body(200, (f"<ListBucketResult><Name>bucket</Name><Prefix>{parameters['prefix']}</Prefix><KeyCount>"
                             f"{int(bool(entry))}</KeyCount>{entry}<IsTruncated>false</IsTruncated></ListBucketResult>").encode())


class S3Server(ThreadingHTTPServer):
    def handle_error(self, request: object, client_address: object) -> None:
        """Ignores the connections that a stopped node resets."""


def refuses_restart(cluster: Cluster) -> bool:
    nodes = cluster.list_nodes()
    try:
        cluster.run_command("restart", "--node", "worker-1")
    except RuntimeError as error:
        return all(name in str(error) for name in CREDENTIALS) and cluster.list_nodes() == nodes
    return False


def find_violations() -> list[str]:
    threading.Thread(target=S3Server(("127.0.0.1", S3_PORT), S3Handler).serve_forever, daemon=True).start()
    with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", "--memory", "256MB",
                 env=CREDENTIALS | ISOLATION | {"AWS_REGION": "eu-west-1"}) as cluster:
        definition_file = cluster.state_directory / "cluster.json"
        violations = [f"cluster.json has the value of {name}" for name, value in CREDENTIALS.items() if value in definition_file.read_text()]
        del cluster.env["AWS_REGION"], cluster.env["AWS_ACCESS_KEY_ID"]
        cluster.env["AWS_SECRET_ACCESS_KEY"] = ""
        if not IS_CONTROL and not refuses_restart(cluster):
            violations.append("a restart without credentials was not refused")

        definitions = json.loads(definition_file.read_text())
        for definition in definitions:
            definition.pop("requiredVariableNames", None)
        definition_file.write_text(json.dumps(definitions))
        if not IS_CONTROL and not refuses_restart(cluster):
            violations.append("a restart without credentials was not refused with the cluster.json of an earlier release")

        cluster.env |= dict.fromkeys(CREDENTIALS, "rotated")
        cluster.run_command("restart", "--node", "worker-1")
        if not IS_CONTROL and "--s3-region=eu-west-1" not in Path(f"/proc/{cluster.list_nodes('worker')[0]['pid']}/cmdline").read_text():
            violations.append("the restarted worker has lost its region")
        assert cluster.run_query("SELECT sum(value) FROM events") == [(sum(range(ROW_COUNT)),)]
        return violations


run_check(find_violations)
