"""A long query whose files are replaced during each attempt ends within 30 s and three attempts' time.

It may fail with 58P01. The table exceeds the cache, so each attempt reads the files. CONTROL=1 replaces none.
"""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT, ROWS_PER_FILE = 8, 2_000_000
RETRY_PERIOD_SECONDS = 30
SQL = "SELECT count(*) FROM events WHERE md5(md5(amount::text)) <> ''"


def replace_file(path: Path, stop_event: threading.Event) -> None:
    while not IS_CONTROL and not stop_event.wait(1):
        Path(shutil.copyfile(path, path.with_name(".next"))).replace(path)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        paths = [data / "events" / f"{index}.parquet" for index in range(FILE_COUNT)]
        random = np.random.default_rng(1)
        for path in paths:
            pq.write_table(pa.table({"amount": random.integers(1 << 62, size=ROWS_PER_FILE)}), path, row_group_size=100_000)
        with (Cluster(data, "--workers", "0", "--threads", "1", "--memory", "128MB", "--disk-cache-size", "0") as cluster,
              cluster.connect(options="-c sluice.reuse_partial_results=off") as connection, ThreadPoolExecutor() as executor):
            stop_event = threading.Event()
            writer = executor.submit(replace_file, paths[-1], stop_event)
            start = time.monotonic()
            try:
                outcome = connection.execute(SQL).fetchall()
            except psycopg.Error as error:
                outcome = error.sqlstate
            finally:
                stop_event.set()
            seconds = time.monotonic() - start
            writer.result()
            [(attempt_count,)] = connection.execute("SELECT attempt_count FROM system.queries WHERE sql = %s", [SQL]).fetchall()
            summary = f"seconds={seconds:.1f} attempt_count={attempt_count} outcome={outcome}"
            print(summary)
            limit_seconds = RETRY_PERIOD_SECONDS + 3 * seconds / attempt_count
            return [] if seconds < limit_seconds and outcome in ([(FILE_COUNT * ROWS_PER_FILE,)], "58P01") else [summary]


run_check(find_violations)
