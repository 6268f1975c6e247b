"""The requests to a SigV4 catalog share the credentials of a web identity, and outlast an outage of STS.

CONTROL=1 leaves out SigV4, so that only S3 requests use the web identity.
"""

import os


import pyarrow as pa
from cloud_mocks import (
    CATALOG_URL,
    S3_PORT,
    CatalogServer,
    MockServer,
    Request,
    Response,
    S3Server,
    create_iceberg_table,
    fetch_value,
)
from harness import BASE_PORT, IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

STS_PORT = BASE_PORT + 52
CATALOG_REQUEST_COUNT = 200
MAX_ADDED_COUNT = CATALOG_REQUEST_COUNT // 4
CREDENTIALS = b"""<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>
<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""


class StsServer(MockServer):
    def build_response(self, _: Request) -> Response:
        return 200, CREDENTIALS, {}


def find_violations() -> list[str]:
    violations = []
    table = create_iceberg_table(pa.table({"amount": [1, 2]}))
    location = f"{CATALOG_URL}?namespace=db" + ("" if IS_CONTROL else "&rest.auth.type=sigv4&rest.signing-name=glue")
    with (create_temp_directory() as directory, S3Server(), StsServer(STS_PORT) as sts,
          CatalogServer({f"events_{index}": table for index in range(8)}) as catalog):
        (directory / "token").write_text("pod-token")
        environment = {"AWS_WEB_IDENTITY_TOKEN_FILE": str(directory / "token"), "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/reader",
                       "AWS_ENDPOINT_URL_STS": f"http://127.0.0.1:{STS_PORT}", "AWS_REGION": "eu-west-1",
                       "AWS_EC2_METADATA_DISABLED": "true"}
        with Cluster(location, "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "0", "--memory", "2GB",
                     "--refresh-interval", "200ms", env=environment) as cluster:
            if (total := fetch_value(cluster, "SELECT sum(amount) FROM events_0")) != 3:
                raise RuntimeError(f"unexpected sum={total}")
            descriptor_directory = f"/proc/{cluster.list_nodes()[0]['pid']}/fd"
            initial_descriptor_count = len(os.listdir(descriptor_directory))
            sts.requests.clear()
            catalog.requests.clear()
            if not wait_until(lambda: len(catalog.requests) >= CATALOG_REQUEST_COUNT, 60):
                raise RuntimeError(f"catalog_request_count={len(catalog.requests)} after 60 s")
            added_counts = {"sts_request_count": len(sts.requests),
                            "added_descriptor_count": len(os.listdir(descriptor_directory)) - initial_descriptor_count}
            violations += [f"{name}={count} for catalog_request_count={len(catalog.requests)}"
                           for name, count in added_counts.items() if count > MAX_ADDED_COUNT]
            sts.intercept_request = lambda _: (503, b"", {})
            catalog.requests.clear()
            if not wait_until(lambda: len(catalog.requests) >= MAX_ADDED_COUNT, 60):
                violations.append(f"during the outage of STS: catalog_request_count={len(catalog.requests)} after 60 s")
    return violations


run_check(find_violations)
