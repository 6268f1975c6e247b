"""A coordinator finds a wrong time bound in the last of 110 small files within 90 s, although each S3 request takes 100 ms.

CONTROL=1 leaves out the latency.
"""

import struct
import time

import pyarrow as pa
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, S3Server, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check, wait_until

FILE_COUNT, ROWS_PER_FILE = 110, 200
EARLY_MICROS, LATE_MICROS = 1_700_000_000_000_000, 1_800_000_000_000_000
LATENCY_SECONDS, TIMEOUT_SECONDS = 0 if IS_CONTROL else 0.1, 90


def find_violations() -> list[str]:
    for index in range(FILE_COUNT):
        key = f"data/events/{index:04}.parquet"
        times = [EARLY_MICROS] * (ROWS_PER_FILE - 1) + [LATE_MICROS if index == FILE_COUNT - 1 else EARLY_MICROS]
        put_parquet_object(key, {"tenant_id": [1] * ROWS_PER_FILE, "time": pa.array(times, pa.timestamp("us"))})
    content = S3_OBJECTS[key]
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    S3_OBJECTS[key] = content[:footer_start] + content[footer_start:].replace(struct.pack("<q", LATE_MICROS), struct.pack("<q", EARLY_MICROS))
    with S3Server() as server:
        server.intercept_request = lambda _: time.sleep(LATENCY_SECONDS)
        with Cluster("s3://bucket/data", "--workers", "1", *S3_OPTIONS, env=NODE_CREDENTIALS) as cluster:
            if wait_until(lambda: cluster.run_query("SELECT count(*) FROM events WHERE time > '2025-01-01'") == [(1,)], TIMEOUT_SECONDS):
                return []
    return [f"late_row_count: expected=1 actual=0 after {TIMEOUT_SECONDS} s"]


run_check(find_violations)
