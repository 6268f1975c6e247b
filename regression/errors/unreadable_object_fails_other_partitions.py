"""An S3 object that is denied after its first listing fails no query of another partition or tenant.

CONTROL=1 makes the same objects unreadable before the cluster starts.
"""

import datetime

from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, Request, Response, S3Server, build_s3_error, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check

ROW_COUNT = 1000
DAY_KEYS = [f"data/by_day/day={datetime.date(2025, 1, day)}/part.parquet" for day in range(1, 31)]
TENANT_KEYS = [f"data/by_tenant/tenant_id={tenant_id}/part.parquet" for tenant_id in range(1, 31)]
ERROR_CODES_BY_KEY = {**dict.fromkeys(DAY_KEYS[:10], "InvalidObjectState"), TENANT_KEYS[0]: "AccessDenied"}
QUERIES = ("SELECT sum(amount) FROM by_day WHERE day = '2025-01-30'", "SELECT sum(amount) FROM by_tenant WHERE tenant_id = 30")


def refuse_request(request: Request) -> Response | None:
    error_code = ERROR_CODES_BY_KEY.get(request.path.removeprefix("/bucket/"))
    return build_s3_error(403, error_code) if error_code else None


def find_violations() -> list[str]:
    for key in DAY_KEYS + TENANT_KEYS:
        put_parquet_object(key, {"amount": [1] * ROW_COUNT})
    violations = []
    with S3Server() as server:
        if IS_CONTROL:
            server.intercept_request = refuse_request
        with Cluster("s3://bucket/data", *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster:
            server.intercept_request = refuse_request
            server.storage_classes = dict.fromkeys(DAY_KEYS[:10], "GLACIER")
            for repetition in range(2):
                violations += [f"{repetition=} {sql}: expected={ROW_COUNT} {actual=}" for sql in QUERIES
                               if (actual := fetch_value(cluster, sql)) != ROW_COUNT]
    return violations


run_check(find_violations)
