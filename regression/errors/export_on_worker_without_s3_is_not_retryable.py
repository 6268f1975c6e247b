"""Fails if this bug returns: an unordered export fails for good if one of two workers loses S3 after rows have left.

Trigger: after the first rows of an HTTP result, S3 closes the connections of worker-2, which has its own key. The other worker stays healthy.
Expected: the end marker, or a retryable error whose repetition completes. If both workers lose S3, the repetition fails with 58030.
CONTROL=1 leaves out the faults.
"""

import json
import time
import urllib.error
import urllib.request

import numpy as np
from harness import IS_CONTROL, Cluster, run_check
from s3_mock import S3_PORT, S3Handler, S3Server

FILE_COUNT, ROW_COUNT = 40, 100_000


class FailingHandler(S3Handler):
    failing_credential: str | None = None

    def do_GET(self) -> None:
        if self.failing_credential and self.failing_credential in self.headers["Authorization"]:
            self.close_connection = True
        else:
            super().do_GET()


def run_export(http_port: int, sql: str, failing_credential: str) -> dict:
    """Starts the fault after 100 kB of the result, and returns the last line."""
    request = urllib.request.Request(f"http://127.0.0.1:{http_port}/v1/query", json.dumps({"sql": sql}).encode())
    try:
        with urllib.request.urlopen(request, timeout=120) as response:
            body = response.read(100_000)
            FailingHandler.failing_credential = None if IS_CONTROL else failing_credential
            return json.loads((body + response.read()).splitlines()[-1])
    except urllib.error.HTTPError as error:
        return json.loads(error.read())


def find_violations() -> list[str]:
    generator = np.random.default_rng(1)
    with S3Server() as server:
        server.RequestHandlerClass = FailingHandler
        for index in range(FILE_COUNT):
            server.put_file(f"{index}.parquet", {"tenant_id": np.full(ROW_COUNT, index), **{name: generator.integers(0, 2**62, ROW_COUNT) for name in "ab"}})
        with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--memory", "512MB",
                     env={"AWS_ACCESS_KEY_ID": "first", "AWS_SECRET_ACCESS_KEY": "test"}) as cluster:
            cluster.env["AWS_ACCESS_KEY_ID"] = "second"
            cluster.run_command("restart", "--node", "worker-2")
            time.sleep(8)
            violations = []
            # Each case reads a column that no worker has cached.
            for column, credential, expected in (("a", "Credential=second/", "complete"), ("b", "Credential=", "58030")):
                FailingHandler.failing_credential = None
                last_lines = [run_export(cluster.http_port, f"SELECT {column} FROM events", credential) for _ in range(2)]
                outcomes = [line.get("sqlstate", "complete") for line in last_lines]
                print(f"{column=} {outcomes=}")
                assert all(line["row_count"] == FILE_COUNT * ROW_COUNT for line in last_lines if "sqlstate" not in line), last_lines
                if outcomes[0] not in ("complete", "08006", expected) or outcomes[1] not in ("complete", expected):
                    violations.append(f"{credential=} {expected=} {last_lines=}")
            return violations


run_check(find_violations)
