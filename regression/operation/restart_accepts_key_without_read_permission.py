"""`cluster restart` does not replace a working worker if the S3 key in its environment may list the data but not read it.

CONTROL=1 lets that key read.
"""

import contextlib

from cloud_mocks import fetch_value
from harness import IS_CONTROL, run_check
from s3_mock import S3Handler, S3Server


class ListOnlyHandler(S3Handler):
    def do_GET(self) -> None:
        if not IS_CONTROL and "Credential=list-only/" in self.headers["Authorization"] and "list-type" not in self.path:
            self.send_body(403, b"<Error><Code>AccessDenied</Code></Error>")
        else:
            super().do_GET()


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = ListOnlyHandler
        server.put_file("a.parquet", {"tenant_id": [1, 2], "value": [10, 20]})
        with server.create_cluster() as cluster:
            cluster.env["AWS_ACCESS_KEY_ID"] = "list-only"
            with contextlib.suppress(RuntimeError):
                cluster.run_command("restart", "--node", "worker-1")
            actual = fetch_value(cluster, "SELECT sum(value) FROM events")
            return [] if actual == 30 else [f"after the restart: expected=30 {actual=}"]


run_check(find_violations)
