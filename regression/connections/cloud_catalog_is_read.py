"""One cluster reads a SigV4 catalog with vended credentials, a bucket of another region, and a public bucket.

The catalog answers a known entity tag with 304, and vends a key for each table under the same prefix. S3 accepts only
a table's current key, which changes during the run.
"""

import time

import pyarrow as pa
from cloud_mocks import (
    CATALOG_URL,
    NODE_CREDENTIALS,
    S3_OPTIONS,
    CatalogServer,
    Request,
    Response,
    S3Server,
    build_catalog_error,
    build_s3_error,
    create_iceberg_table,
    fetch_value,
    put_parquet_object,
)
from harness import SecureCluster, create_temp_directory, run_check, wait_until

PROFILE_REGION, BUCKET_REGION = "eu-west-1", "ap-south-1"


class VendingCatalog(CatalogServer):
    key_version = 0

    def build_response(self, request: Request) -> Response:
        key, _, region, service = request.get_credential_scope()
        if (key, region, service) != ("node-key", PROFILE_REGION, "glue"):
            return build_catalog_error(403, "ForbiddenException")
        table = self.tables.get(request.path.rsplit("/", 1)[1])
        if table is not None and request.headers.get("If-None-Match") == table.metadata_location:
            return 304, b"", {}
        status, body, headers = super().build_response(request)
        return status, body, headers if table is None else {**headers, "ETag": table.metadata_location}

    def build_table_fields(self, name: str) -> dict[str, object]:
        config = {"s3.access-key-id": f"{name}-{self.key_version}", "s3.secret-access-key": "test", "s3.session-token": "token",
                  "s3.session-token-expires-at-ms": str(int(time.time() * 1000) + 1000)}
        return {"config": config} if name == "legacy" else {"storage-credentials": [{"prefix": "s3", "config": config}]}

    def check_s3_request(self, request: Request) -> Response | None:
        key, _, region, _ = request.get_credential_scope()
        if request.path.startswith("/open"):
            request.path = request.path.replace("/open", "/bucket", 1)
            return build_s3_error(403, "InvalidAccessKeyId") if key else None
        if region != BUCKET_REGION:
            return 301, build_s3_error(301, "PermanentRedirect")[1], {"x-amz-bucket-region": BUCKET_REGION}
        name = request.path.removeprefix("/bucket/").split("/")[0]
        expected_key = f"{name}-{self.key_version}" if name in self.tables else "node-key"
        return None if key == expected_key else build_s3_error(400, "ExpiredToken")


def find_violations() -> list[str]:
    violations = []
    rows = pa.table({"amount": [1, 2]})
    tables = {name: create_iceberg_table(rows, f"s3://bucket/{name}") for name in ("events", "orders", "legacy")}
    put_parquet_object("data/events/part.parquet", {"amount": [7]})
    with create_temp_directory() as directory, S3Server() as server, VendingCatalog(tables) as catalog:
        server.intercept_request = catalog.check_s3_request
        (directory / "config").write_text(f"[default]\nregion = {PROFILE_REGION}\n")
        with SecureCluster(f"{CATALOG_URL}?namespace=db&rest.auth.type=sigv4&rest.signing-name=glue", *S3_OPTIONS,
                     "--schemas", "files=s3://bucket/data,open=s3://open/data", "--s3-public-buckets", "open",
                     "--refresh-interval", "200ms", env={**NODE_CREDENTIALS, "AWS_CONFIG_FILE": str(directory / "config")}) as cluster:

            def check_sum(table_name: str, expected: int) -> None:
                sql = f"SELECT sum(amount) FROM {table_name}"
                if not wait_until(lambda: fetch_value(cluster, sql) == expected, 10):
                    violations.append(f"{table_name}: expected={expected} actual={fetch_value(cluster, sql)}")

            for table_name, expected in {"events": 3, "files.events": 7, "open.events": 7}.items():
                check_sum(table_name, expected)
            catalog.key_version += 1
            check_sum("orders", 3)
            for name, table in tables.items():
                table.append(rows)
                check_sum(name, 6)
    return violations


run_check(find_violations)
