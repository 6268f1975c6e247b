"""`cluster restart` accepts a worker whose S3 key may read objects but not list them. CONTROL=1 lets that key list."""

import os
import signal

from harness import BASE_PORT, IS_CONTROL, Cluster, run_check
from s3_mock import S3_PORT, S3Handler, S3Server


class CheckingHandler(S3Handler):
    denied_count = 0

    def do_GET(self) -> None:
        if "list-type" in self.path and "Credential=reader/" in self.headers["Authorization"] and not IS_CONTROL:
            CheckingHandler.denied_count += 1
            self.send_body(403, b"<Error><Code>AccessDenied</Code></Error>")
        else:
            super().do_GET()


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = CheckingHandler
        server.put_file("a.parquet", {"tenant_id": [1, 2], "value": [10, 20]})
        with server.create_cluster() as cluster, Cluster(
                "s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--coordinators", "0", "--workers", "1", "--memory", "256MB",
                "--join", f"127.0.0.1:{BASE_PORT + 10}", "--node-id-prefix", "remote-", base_port=BASE_PORT + 20,
                env={"AWS_ACCESS_KEY_ID": "reader", "AWS_SECRET_ACCESS_KEY": "test"}) as remote_cluster:
            os.kill(cluster.list_nodes("worker")[0]["pid"], signal.SIGKILL)
            assert cluster.run_query("SELECT sum(value) FROM events") == [(30,)]
            assert CheckingHandler.denied_count == 0, "the worker has listed"
            try:
                remote_cluster.run_command("restart", "--node", "remote-worker-1")
            except RuntimeError as error:
                return [" ".join(str(error).split())]
            return []


run_check(find_violations)
