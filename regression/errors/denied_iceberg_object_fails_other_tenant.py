"""An Iceberg file that is denied after its footer was read fails no tenant that its bounds exclude.

CONTROL=1 denies it before the cluster starts.
"""

import pyarrow as pa
from cloud_mocks import (CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, Request, Response, S3Server, build_s3_error,
                         create_iceberg_table, fetch_value)
from harness import IS_CONTROL, Cluster, run_check


def find_violations() -> list[str]:
    table = create_iceberg_table(pa.table({"tenant_id": [1], "amount": [1]}))
    denied_name = next(iter(table.scan().plan_files())).file.file_path.rsplit("/", 1)[1]
    table.append(pa.table({"tenant_id": [2], "amount": [5]}))

    def refuse_request(request: Request) -> Response | None:
        return build_s3_error(403, "InvalidObjectState") if request.path.endswith(denied_name) else None

    with S3Server() as server, CatalogServer({"events": table}):
        if IS_CONTROL:
            server.intercept_request = refuse_request
        with Cluster(f"{CATALOG_URL}?namespace=db", *S3_OPTIONS, "--workers", "1", env=NODE_CREDENTIALS) as cluster:
            server.intercept_request = refuse_request
            actual = fetch_value(cluster, "SELECT sum(amount) FROM events WHERE tenant_id = 2")
    return [] if actual == 5 else [f"expected=5 actual={actual}"]


run_check(find_violations)
