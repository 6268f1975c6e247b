"""Fails if this bug returns: a column that has only NULLs in a file fits any type.

Trigger: a file without statistics has only NULLs in `amount`. A file with bigint values arrives while S3 answers 403 for the
first file, as during a change of a bucket policy. The denial then ends, and a third file arrives.
Expected: `amount` is bigint and sum(amount / 4) is 4, as on commit afe598a6 and without the denial.
CONTROL=1 denies no request.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, ObjectBuffer, Request, Response, S3Server, build_s3_error, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check, wait_until

NULL_TYPES = {"doubles": pa.float64(), "texts": pa.string()}
DENIAL_SECONDS = 2
EXPECTED = "4 bigint"


def deny_first_file(request: Request) -> Response | None:
    return build_s3_error(403, "AccessDenied") if request.path.endswith("/1.parquet") and not IS_CONTROL else None


def find_violations() -> list[str]:
    for name, null_type in NULL_TYPES.items():
        with ObjectBuffer(f"data/{name}/1.parquet") as output:
            pq.write_table(pa.table({"amount": pa.nulls(4, null_type)}), output, write_statistics=False)
    with (S3Server() as server,
          Cluster("s3://bucket/data", *S3_OPTIONS, "--workers", "0", "--refresh-interval", "200ms", env=NODE_CREDENTIALS) as cluster):

        def wait_for_row_count(row_count: int) -> None:
            if not wait_until(lambda: all(fetch_value(cluster, f"SELECT count(*) FROM {name}") == row_count for name in NULL_TYPES), 20):
                raise RuntimeError(f"the tables do not have {row_count=} after 20 s")

        def list_violations() -> list[str]:
            results = {name: fetch_value(cluster, f"SELECT sum(amount / 4) || ' ' || pg_typeof(max(amount)) FROM {name}") for name in NULL_TYPES}
            return [f"table={name}: expected={EXPECTED!r} {actual=}" for name, actual in results.items() if actual != EXPECTED]

        wait_for_row_count(4)
        server.intercept_request = deny_first_file
        for name in NULL_TYPES:
            put_parquet_object(f"data/{name}/2.parquet", {"amount": [9, 10]})
        time.sleep(DENIAL_SECONDS)
        server.intercept_request = lambda _: None
        for name in NULL_TYPES:
            put_parquet_object(f"data/{name}/3.parquet", {"amount": [1]})
        wait_for_row_count(7)
        wait_until(lambda: not list_violations(), 15)
        return list_violations()


run_check(find_violations)
