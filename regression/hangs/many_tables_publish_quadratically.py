"""A file that arrives in each of 1,000 tables is visible within seconds, although each table's change publishes a
snapshot of all tables.

CONTROL=1 adds the file only to the sampled tables.
"""

import os
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TABLE_COUNT = 1000
SAMPLED_INDEXES = range(0, TABLE_COUNT, 50)
TIMEOUT_SECONDS = 6


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        source = directory / "source.parquet"
        pq.write_table(pa.table({f"column_{index}": [index] for index in range(30)}), source)
        for index in range(TABLE_COUNT):
            (directory / "data" / f"table_{index}").mkdir(parents=True)
            (directory / "data" / f"table_{index}" / "a.parquet").write_bytes(source.read_bytes())
        sql = "SELECT " + " + ".join(f"(SELECT count(*) FROM table_{index})" for index in SAMPLED_INDEXES)
        start_time = time.monotonic()
        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "1s") as cluster:
            print(f"start_seconds={time.monotonic() - start_time:.1f} rows={cluster.run_query(sql)}")
            for index in SAMPLED_INDEXES if IS_CONTROL else range(TABLE_COUNT):
                staged = directory / "data" / f"table_{index}" / ".b.parquet"
                staged.write_bytes(source.read_bytes())
                os.rename(staged, staged.with_name("b.parquet"))
            start_time = time.monotonic()
            wait_until(lambda: cluster.run_query(sql) == [(2 * len(SAMPLED_INDEXES),)], 25)
            delay_seconds = time.monotonic() - start_time
            print(f"delay_seconds={delay_seconds:.1f}")
            return [f"the files were visible after delay_seconds={delay_seconds:.1f}"] if delay_seconds > TIMEOUT_SECONDS else []


run_check(find_violations)
