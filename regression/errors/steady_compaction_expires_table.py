"""A light query keeps its answer while one of 10,000 tenants is compacted every 0.25 s, in a table of 100,000 files.

CONTROL=1 adds the files, and removes none.
"""

import io
import os
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TENANT_COUNT = 10_000
FILES_PER_TENANT = 10
COMPACTION_INTERVAL_SECONDS = 0.25
DURATION_SECONDS = 50


def encode_file(row_count: int) -> bytes:
    content = io.BytesIO()
    pq.write_table(pa.table({"value": range(row_count)}), content)
    return content.getvalue()


def compact_files(table: Path, stop: threading.Event) -> None:
    content = encode_file(2)
    for tenant in range(1, TENANT_COUNT):
        if stop.wait(COMPACTION_INTERVAL_SECONDS):
            return
        directory = table / f"tenant_id={tenant}"
        (directory / ".compacted").write_bytes(content)
        os.rename(directory / ".compacted", directory / "compacted.parquet")
        for index in () if IS_CONTROL else (0, 1):
            (directory / f"{index}.parquet").unlink()


def has_recent_snapshot(cluster: Cluster) -> bool:
    try:
        cluster.run_query("SELECT count(*) FROM events WHERE tenant_id = 0")
    except psycopg.Error:
        return False
    return cluster.run_query("SELECT snapshot_age_millis FROM system.tables")[0][0] < 5000


def find_violations() -> list[str]:
    content = encode_file(1)
    with create_temp_directory() as data:
        for tenant in range(TENANT_COUNT):
            directory = data / "events" / f"tenant_id={tenant}"
            directory.mkdir(parents=True)
            for index in range(FILES_PER_TENANT):
                (directory / f"{index}.parquet").write_bytes(content)
        with Cluster(data, "--workers", "1") as cluster:
            # The first refresh reads all footers. Compaction starts after a later one has finished.
            assert wait_until(lambda: has_recent_snapshot(cluster), 120), "the table was not loaded"
            stop = threading.Event()
            compactor = threading.Thread(target=compact_files, args=(data / "events", stop))
            compactor.start()
            start = time.monotonic()
            try:
                while (elapsed := time.monotonic() - start) < DURATION_SECONDS:
                    actual = cluster.run_query("SELECT count(*) FROM events WHERE tenant_id = 0")[0][0]
                    if actual != FILES_PER_TENANT:
                        return [f"count(*): expected={FILES_PER_TENANT} actual={actual}"]
                    time.sleep(1)
            except psycopg.Error as error:
                return [f"light query after elapsed_seconds={elapsed:.0f}: {error.sqlstate} {error}"]
            finally:
                stop.set()
                compactor.join()
    return []


run_check(find_violations)
