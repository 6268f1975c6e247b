"""A coordinator does not start if a location of `--schemas` rejects its credentials or is missing (docs/tables.md, Several locations).

The S3 server answers the listing of the schema `sales` with an error. CONTROL=1 uses that location as `--data`.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, fetch_value
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

S3_LOCATION = "s3://bucket/sales"
CASES = [(S3_LOCATION, 403, "InvalidAccessKeyId"), (S3_LOCATION, 403, "AccessDenied"), (S3_LOCATION, 404, "NoSuchBucket"),
         ("missing", 0, "is not a directory")]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as root, S3Server() as server:
        (root / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"amount": [5]}), root / "data/events/1.parquet")
        for name, status, code in CASES:
            location = name if status else str(root / name)
            server.intercept_request = lambda _, status=status, code=code: build_s3_error(status, code)
            arguments = [location] if IS_CONTROL else [root / "data", "--schemas", f"sales={location}"]
            try:
                with Cluster(*arguments, "--workers", "0", *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster:
                    violations.append(f"the cluster started with {location=} {code=}: {fetch_value(cluster, 'SELECT 1 FROM sales.orders')}")
            except RuntimeError as error:
                if code not in str(error):
                    raise
    return violations


run_check(find_violations)
