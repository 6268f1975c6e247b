"""A web identity that STS rejects prevents a start and a restart, as a session token that S3 rejects does.

STS answers 400 ExpiredTokenException for an expired token file, and 403 AccessDenied for a role that does not trust the identity.
The start must fail, and the restart must leave the working worker running.
The script runs in a network namespace that has only loopback. CONTROL=1 has STS issue a token that S3 rejects as expired.
"""

import contextlib
import os
import subprocess
import sys

from cloud_mocks import S3_OPTIONS, S3_PORT, Request, Response, S3Server, build_s3_error, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

if os.environ.get("IN_NETWORK_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "IN_NETWORK_NAMESPACE": "1"})

STATUS_BY_CODE = {"ExpiredTokenException": 400, "AccessDenied": 403}
CREDENTIALS = """<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>{}</SessionToken>
<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""


def intercept_request(request: Request) -> Response | None:
    """A web identity token is `valid`, or the code with which STS rejects it."""
    if request.method != "POST":
        return build_s3_error(400, "ExpiredToken") if request.headers["X-Amz-Security-Token"] == "expired" else None
    code = next((code for code in STATUS_BY_CODE if code.encode() in request.body), None)
    if code is None or IS_CONTROL:
        return 200, CREDENTIALS.format("expired" if code else "valid").encode(), {}
    return STATUS_BY_CODE[code], f"<ErrorResponse><Error><Type>Sender</Type><Code>{code}</Code><Message>{code}</Message></Error></ErrorResponse>".encode(), {}


def find_violations() -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    put_parquet_object("data/events/1.parquet", {"amount": [5]})
    violations = []
    with create_temp_directory() as root, create_temp_directory() as token_directory, S3Server() as server:
        server.intercept_request = intercept_request

        def create_environment(token: str) -> dict[str, str]:
            (token_directory / token).write_text(token)
            return {"AWS_WEB_IDENTITY_TOKEN_FILE": str(token_directory / token), "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/reader",
                    "AWS_ENDPOINT_URL_STS": f"http://127.0.0.1:{S3_PORT}", "AWS_REGION": "us-east-1"}

        for code in STATUS_BY_CODE:
            try:
                with Cluster(root, "--schemas", "sales=s3://bucket/data", "--workers", "0", *S3_OPTIONS, env=create_environment(code)) as cluster:
                    violations.append(f"the cluster started with {code=}: {fetch_value(cluster, 'SELECT amount FROM sales.events')}")
            except RuntimeError as error:
                if ("ExpiredToken" if IS_CONTROL else code) not in str(error):
                    raise
        with Cluster("s3://bucket/data", "--workers", "1", *S3_OPTIONS, env=create_environment("valid")) as cluster:
            cluster.env |= create_environment("ExpiredTokenException")
            with contextlib.suppress(RuntimeError):
                cluster.run_command("restart", "--node", "worker-1")
            if (actual := fetch_value(cluster, "SELECT amount FROM events")) != 5:
                violations.append(f"after the restart: expected=5 {actual=}")
    return violations


run_check(find_violations)
