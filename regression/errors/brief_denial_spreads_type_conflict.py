"""After a brief denial, the type conflict of some tenants' files fails no query of other tenants.

Those files are denied while a new column arrives, and the footers exceed the coordinator's cache. CONTROL=1 denies no request.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, ObjectBuffer, Request, Response, S3Server, build_s3_error, fetch_value
from harness import IS_CONTROL, Cluster, run_check, wait_until

TENANT_COUNT, ROW_COUNT, COLUMN_COUNT, DENIAL_SECONDS = 400, 24, 100, 3
CONFLICT_TENANT_IDS = range(0, TENANT_COUNT, 10)
QUERY = "SELECT sum(amount) FROM events WHERE tenant_id = 5"


def put_file(tenant_id: int, amount: object, column_count: int = COLUMN_COUNT) -> None:
    columns = {"tenant_id": [tenant_id] * ROW_COUNT, "amount": [amount] * ROW_COUNT}
    with ObjectBuffer(f"data/events/{tenant_id}.parquet") as output:
        pq.write_table(pa.table(columns | {f"column_{index}": range(ROW_COUNT) for index in range(column_count)}), output,
                       row_group_size=4)


def deny_conflicting_files(request: Request) -> Response | None:
    return build_s3_error(403, "AccessDenied") if request.path.endswith("0.parquet") and not IS_CONTROL else None


def find_violations() -> list[str]:
    for tenant_id in range(TENANT_COUNT):
        put_file(tenant_id, "unknown" if tenant_id in CONFLICT_TENANT_IDS else 1)
    with (S3Server() as server,
          Cluster("s3://bucket/data", *S3_OPTIONS, "--coordinator-memory", "256MB", "--refresh-interval", "300ms", env=NODE_CREDENTIALS) as cluster):
        if (actual := fetch_value(cluster, QUERY)) != ROW_COUNT:
            raise RuntimeError(f"before the denial: {actual=}")
        server.intercept_request = deny_conflicting_files
        put_file(TENANT_COUNT + 1, 1, COLUMN_COUNT + 1)
        time.sleep(DENIAL_SECONDS)
        wait_until(lambda: fetch_value(cluster, f"SELECT count(*) FROM information_schema.columns WHERE column_name = 'column_{COLUMN_COUNT}'") == 1, 15)
        server.intercept_request = lambda _: None
        wait_until(lambda: fetch_value(cluster, QUERY) == ROW_COUNT, 20)
        actual = fetch_value(cluster, QUERY)
        return [] if actual == ROW_COUNT else [f"after the denial: expected={ROW_COUNT} {actual=}"]


run_check(find_violations)
