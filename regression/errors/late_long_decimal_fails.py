"""A decimal of over 15 digits stays readable after a file of doubles arrives, also before the coordinator's search has reached it.

The value is in the last row, beyond the two million rows that a refresh awaits. S3 withholds one reply, which the search needs first.
CONTROL=1 puts the value in the first row.
"""

import io
import threading
from decimal import Decimal

import numpy as np
import polars as pl
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, Request, S3Server, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check, wait_until

ROW_COUNT = 4_000_000
KEY = "data/orders/decimals.parquet"
LONG_VALUE = "0.123456789012345678"


def find_violations() -> list[str]:
    prices = [pl.Series(np.random.default_rng(1).integers(1, 30_000, ROW_COUNT - 1)).cast(pl.Decimal(38, 18)),
              pl.Series([Decimal(LONG_VALUE)], dtype=pl.Decimal(38, 18))]
    content = io.BytesIO()
    decimals = pl.DataFrame({"price": pl.concat(prices[::-1] if IS_CONTROL else prices, rechunk=True)})
    decimals.with_columns(is_exact=1).write_parquet(content, row_group_size=500_000)
    S3_OBJECTS[KEY] = content.getvalue()
    withheld_position = len(S3_OBJECTS[KEY]) * 0.8
    is_withheld, has_ended = threading.Event(), threading.Event()

    def withhold_first_reply(request: Request) -> None:
        if request.path.endswith(KEY) and not is_withheld.is_set():
            first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
            if first <= withheld_position <= last:
                is_withheld.set()
                has_ended.wait()

    with S3Server() as server, Cluster("s3://bucket/data", *S3_OPTIONS, "--workers", "1", "--refresh-interval", "1s",
                                       env=NODE_CREDENTIALS) as cluster:
        if not IS_CONTROL:
            server.intercept_request = withhold_first_reply
        put_parquet_object("data/orders/double.parquet", {"price": [1.5], "is_exact": [0]})
        try:
            assert IS_CONTROL or is_withheld.wait(60), "the search has not started"
            assert wait_until(lambda: fetch_value(cluster, "SELECT count(*) FROM orders") == ROW_COUNT + 1, 60), "the doubles have not arrived"
            actual = fetch_value(cluster, "SELECT min(price + 0)::text FROM orders WHERE is_exact = 1")
            return [] if actual == LONG_VALUE else [f"expected={LONG_VALUE} {actual=}"]
        finally:
            has_ended.set()


run_check(find_violations)
