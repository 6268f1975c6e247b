"""`cluster restart` stops no node if S3 denies the key in its environment, and no coordinator while S3 cannot be listed.

CONTROL=1 keeps the right key and S3 available.
"""

import contextlib

from harness import IS_CONTROL, Cluster, run_check
from s3_mock import S3Handler, S3Server


class CheckingHandler(S3Handler):
    has_bucket = True

    def do_GET(self) -> None:
        if "Credential=test/" not in self.headers["Authorization"]:
            self.send_body(403, b"<Error><Code>InvalidAccessKeyId</Code></Error>")
        elif not self.has_bucket:
            self.send_body(404, b"<Error><Code>NoSuchBucket</Code></Error>")
        else:
            super().do_GET()


def check_refusal(cluster: Cluster, node_id: str) -> list[str]:
    nodes = cluster.list_nodes()
    with contextlib.suppress(RuntimeError):
        cluster.run_command("restart", "--node", node_id)
    return [] if IS_CONTROL or cluster.list_nodes() == nodes else [f"{node_id=} was stopped"]


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = CheckingHandler
        server.put_file("a.parquet", {"tenant_id": [1, 2], "value": [10, 20]})
        with server.create_cluster() as cluster:
            cluster.env["AWS_ACCESS_KEY_ID"] = "test" if IS_CONTROL else "mistyped"
            if violations := check_refusal(cluster, "worker-1") + check_refusal(cluster, "coordinator-1"):
                return violations
            cluster.env["AWS_ACCESS_KEY_ID"] = "test"
            CheckingHandler.has_bucket = IS_CONTROL
            if violations := check_refusal(cluster, "coordinator-1"):
                return violations
            cluster.run_command("restart", "--node", "worker-1")
            CheckingHandler.has_bucket = True
            cluster.run_command("restart", "--node", "coordinator-1")
            actual = cluster.run_query("SELECT sum(value) FROM events")
            return [] if actual == [(30,)] else [f"expected=30 {actual=}"]


run_check(find_violations)
