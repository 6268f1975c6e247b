"""A denied file whose rows a refresh must read fails only the queries of its own partition, and only during the denial.

In `conflict`, a new file gives a column another type, so the old file must be searched for values. In `distrust`, a new file has
a wrong bound, so the NULL counts of its writer must be verified. CONTROL=1 denies no request.
"""

import io
import struct

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, Request, Response, S3Server, build_s3_error, fetch_value
from harness import IS_CONTROL, Cluster, run_check, wait_until

TABLE_NAMES = ("conflict", "distrust")
LARGE_AMOUNT = 1_234_567
TIMEOUT_SECONDS = 40


def build_file(columns: dict[str, pa.Array], has_statistics: bool = True) -> bytes:
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output, write_statistics=has_statistics)
    return output.getvalue()


def lower_maximum(content: bytes) -> bytes:
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    return content[:footer_start] + content[footer_start:].replace(struct.pack("<q", LARGE_AMOUNT), struct.pack("<q", 1))


def deny_old_files(request: Request) -> Response | None:
    return build_s3_error(403, "AccessDenied") if request.path.endswith("/old.parquet") and not IS_CONTROL else None


def find_violations() -> list[str]:
    S3_OBJECTS["data/conflict/day=1/old.parquet"] = build_file({"amount": pa.nulls(4, pa.string())}, has_statistics=False)
    S3_OBJECTS["data/distrust/day=1/old.parquet"] = build_file({"amount": pa.nulls(4, pa.int64())})
    new_file = build_file({"amount": pa.array([1, LARGE_AMOUNT])})
    options = ("--workers", "0", "--refresh-interval", "200ms", "--max-staleness", "2s")
    with S3Server() as server, Cluster("s3://bucket/data", *S3_OPTIONS, *options, env=NODE_CREDENTIALS) as cluster:

        def check_tables(condition: str, phase: str) -> list[str]:
            def list_violations() -> list[str]:
                results = {name: fetch_value(cluster, f"SELECT max(amount) FROM {name} WHERE {condition}") for name in TABLE_NAMES}
                return [f"table={name} {phase}: expected={LARGE_AMOUNT} {actual=}" for name, actual in results.items() if actual != LARGE_AMOUNT]

            return [] if wait_until(lambda: not list_violations(), TIMEOUT_SECONDS) else list_violations()

        server.intercept_request = deny_old_files
        S3_OBJECTS["data/conflict/day=2/new.parquet"] = new_file
        S3_OBJECTS["data/distrust/day=2/new.parquet"] = lower_maximum(new_file)
        violations = check_tables("day = 2", "during the denial")
        server.intercept_request = lambda _: None
        return violations + check_tables("true", "after the denial")


run_check(find_violations)
