"""A new file is visible within --refresh-interval plus 2 s, also in a table whose listing takes 2 s.

The delay stands for some 100,000 files. CONTROL=1 has none.
"""

import time

from harness import IS_CONTROL, run_check, wait_until
from s3_mock import S3Server

LISTING_SECONDS = 0 if IS_CONTROL else 2
INTERVAL_SECONDS = 1


def find_violations() -> list[str]:
    with S3Server() as server:
        server.put_file("0.parquet", {"number": [0]})
        with server.create_cluster("--refresh-interval", f"{INTERVAL_SECONDS}s") as cluster, cluster.connect() as connection:
            def count_rows() -> int:
                return connection.execute("SELECT count(*) FROM events").fetchall()[0][0]

            count_rows()
            server.before_page = lambda _: time.sleep(LISTING_SECONDS)
            time.sleep(INTERVAL_SECONDS + 1)
            server.put_file("1.parquet", {"number": [1]})
            start_time = time.monotonic()
            if not wait_until(lambda: count_rows() == 2, 60):
                raise RuntimeError("the file was not visible within 60 s")
            delay_seconds = time.monotonic() - start_time
            return [f"visible after delay_seconds={delay_seconds:.1f}"] if delay_seconds > INTERVAL_SECONDS + 2 else []


run_check(find_violations)
