"""S3's rejections with status 400 prevent a start and a restart, as those with status 403 do (docs/tables.md, Several locations).

S3 answers an expired AWS_SESSION_TOKEN with 400 ExpiredToken, and a malformed name with 400 InvalidBucketName.
The start must fail, and the restart must leave the working worker running. CONTROL=1 sends the same codes with status 403.
"""

import contextlib

from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

STATUS = 403 if IS_CONTROL else 400


def check_start(server: S3Server, code: str) -> list[str]:
    server.intercept_request = lambda _: build_s3_error(STATUS, code)
    try:
        with (create_temp_directory() as root,
              Cluster(root, "--schemas", "sales=s3://bucket/data", "--workers", "0", *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster):
            return [f"the cluster started with {code=}: {fetch_value(cluster, 'SELECT amount FROM sales.events')}"]
    except RuntimeError as error:
        if code not in str(error):
            raise
    return []


def check_restart(server: S3Server) -> list[str]:
    server.intercept_request = (
        lambda request: build_s3_error(STATUS, "ExpiredToken") if request.headers["X-Amz-Security-Token"] == "expired" else None)
    with Cluster("s3://bucket/data", "--workers", "1", *S3_OPTIONS, env={**NODE_CREDENTIALS, "AWS_SESSION_TOKEN": "valid"}) as cluster:
        cluster.env["AWS_SESSION_TOKEN"] = "expired"
        with contextlib.suppress(RuntimeError):
            cluster.run_command("restart", "--node", "worker-1")
        actual = fetch_value(cluster, "SELECT amount FROM events")
        return [] if actual == 5 else [f"after the restart: expected=5 {actual=}"]


def find_violations() -> list[str]:
    put_parquet_object("data/events/1.parquet", {"amount": [5]})
    with S3Server() as server:
        return check_restart(server) + check_start(server, "ExpiredToken") + check_start(server, "InvalidBucketName")


run_check(find_violations)
