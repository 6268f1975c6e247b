"""A refresh does not wait for the search of long decimals in a file without usable bounds.

S3 withholds the end of the decimals, which lies beyond the two million rows that a refresh awaits.
CONTROL=1 withholds nothing.
"""

import io
import threading

import numpy as np
import polars as pl
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, Request, S3Server, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check, wait_until

ROW_COUNT = 6_000_000
KEY = "data/orders/decimals.parquet"
SQL = "SELECT count(*) FROM orders"


def find_violations() -> list[str]:
    content = io.BytesIO()
    prices = pl.Series(np.random.default_rng(1).integers(0, 30_000, ROW_COUNT)).cast(pl.Decimal(38, 18))
    pl.DataFrame({"price": prices}).write_parquet(content, row_group_size=500_000)
    S3_OBJECTS[KEY] = content.getvalue()
    size, has_ended = len(S3_OBJECTS[KEY]), threading.Event()

    def withhold_last_rows(request: Request) -> None:
        if request.path.endswith(KEY) and not IS_CONTROL:
            first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
            if first <= size * 0.9 <= last:
                has_ended.wait()

    with S3Server() as server, Cluster("s3://bucket/data", *S3_OPTIONS, "--workers", "1", "--refresh-interval", "1s",
                                       env=NODE_CREDENTIALS) as cluster:
        server.intercept_request = withhold_last_rows
        put_parquet_object("data/orders/double.parquet", {"price": [1.5]})
        try:
            if wait_until(lambda: fetch_value(cluster, SQL) == ROW_COUNT + 1, 60):
                return []
            return [f"expected={ROW_COUNT + 1} actual={fetch_value(cluster, SQL)}"]
        finally:
            has_ended.set()


run_check(find_violations)
