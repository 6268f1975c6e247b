"""A table with archived S3 objects keeps refreshing when it loses a file or gains a column.

CONTROL=1 deletes no file and adds no column; the same objects are archived.
"""

import datetime
import io

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, S3Server, build_s3_error, fetch_value
from harness import IS_CONTROL, Cluster, run_check, wait_until

TABLE_NAMES = ("expiring", "evolving")
DAYS = [datetime.date(2025, 1, 1) + datetime.timedelta(days=index) for index in range(501)]
ARCHIVED_DAY_COUNT, COLUMN_COUNT, ROW_COUNT = 200, 40, 8
TIMEOUT_SECONDS = 60


def build_file(column_count: int) -> bytes:
    output = io.BytesIO()
    pq.write_table(pa.table({f"column_{index}": range(ROW_COUNT) for index in range(column_count)}), output, row_group_size=1)
    return output.getvalue()


def get_key(table_name: str, day: datetime.date) -> str:
    return f"data/{table_name}/day={day}/part.parquet"


def find_violations() -> list[str]:
    content = build_file(COLUMN_COUNT)
    S3_OBJECTS.update({get_key(name, day): content for name in TABLE_NAMES for day in DAYS[:-1]})
    violations = []
    with S3Server() as server, Cluster("s3://bucket/data", *S3_OPTIONS, "--workers", "1", env=NODE_CREDENTIALS) as cluster:
        server.storage_classes = {get_key(name, day): "GLACIER" for name in TABLE_NAMES for day in DAYS[:ARCHIVED_DAY_COUNT]}
        server.intercept_request = lambda request: (
            build_s3_error(403, "InvalidObjectState") if request.path.removeprefix("/bucket/") in server.storage_classes else None)
        if not IS_CONTROL:
            del S3_OBJECTS[get_key("expiring", DAYS[0])]
        S3_OBJECTS[get_key("expiring", DAYS[-1])] = content
        S3_OBJECTS[get_key("evolving", DAYS[-1])] = content if IS_CONTROL else build_file(COLUMN_COUNT + 1)
        for name in TABLE_NAMES:
            sql = f"SELECT count(column_0) FROM {name} WHERE day = '{DAYS[-1]}'"
            if not wait_until(lambda: fetch_value(cluster, sql) == ROW_COUNT, TIMEOUT_SECONDS):
                violations.append(f"table={name} expected={ROW_COUNT} actual={fetch_value(cluster, sql)}")
    return violations


run_check(find_violations)
