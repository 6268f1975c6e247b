"""A denied S3 object removes no row of a readable file whose stored column has the name of a partition key.

The files below `day=2025-01-10/` also store a timestamp column `day`, which prevails. In `cold` a worker cannot open one file.
In `expiring` a coordinator cannot, while other files are deleted. CONTROL=1 denies no request.
"""

import datetime
import io
import time

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, Request, Response, S3Server, build_s3_error, fetch_value
from harness import IS_CONTROL, Cluster, run_check

DAYS = [datetime.datetime(2025, 1, 1) + datetime.timedelta(days=index) for index in range(300)]
COLD_DAY_COUNT, EXPECTED_COUNT, DENIAL_SECONDS = 10, 12, 4


def get_key(table_name: str, day: datetime.datetime) -> str:
    return f"data/{table_name}/day={day.date()}/part.parquet"


def build_file(day: datetime.datetime, column_count: int) -> bytes:
    """Many columns and row groups make the footers exceed the coordinator's cache."""
    output = io.BytesIO()
    columns = {"day": [day + datetime.timedelta(hours=hour) for hour in range(24)]}
    pq.write_table(pa.table(columns | {f"column_{index}": range(24) for index in range(column_count)}), output, row_group_size=3)
    return output.getvalue()


def deny_old_objects(request: Request) -> Response | None:
    is_denied = "cold/day=2025-01-01" in request.path or ("expiring/" in request.path and "day=2025-10-27" not in request.path)
    return build_s3_error(403, "AccessDenied") if is_denied and not IS_CONTROL else None


def find_violations() -> list[str]:
    S3_OBJECTS.update({get_key("cold", day): build_file(day, 1) for day in DAYS[:COLD_DAY_COUNT]})
    S3_OBJECTS.update({get_key("expiring", day): build_file(day, 200) for day in DAYS})
    violations = []
    with S3Server() as server, Cluster("s3://bucket/data", *S3_OPTIONS, "--refresh-interval", "500ms", env=NODE_CREDENTIALS) as cluster:

        def check_count(table_name: str, day: datetime.datetime, phase: str) -> None:
            actual = fetch_value(cluster, f"SELECT count(*) FROM {table_name} WHERE day >= '{day.date()} 12:00'")
            if actual != EXPECTED_COUNT and not (phase == "during the denial" and str(actual).startswith("58030")):
                violations.append(f"table={table_name} {phase}: expected={EXPECTED_COUNT} {actual=}")

        check_count("expiring", DAYS[-1], "before the denial")
        server.intercept_request = deny_old_objects
        check_count("cold", DAYS[COLD_DAY_COUNT - 1], "during the denial")
        for day in DAYS[:-1:30] + DAYS[-2:-1]:
            del S3_OBJECTS[get_key("expiring", day)]
        time.sleep(DENIAL_SECONDS)
        server.intercept_request = lambda _: None
        time.sleep(15)
        check_count("expiring", DAYS[-1], "15 s after the denial")
    return violations


run_check(find_violations)
