"""A query completes if spill files of its first attempt are damaged on one worker, and of its second on another.

CONTROL=1 damages only those of the first attempt.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 3_000_000
SQL = "SELECT count(n) FROM (SELECT lag(id) OVER (PARTITION BY id % 64 ORDER BY md5(id::text)) AS n FROM events) t"


def damage_spill_files(cluster: Cluster, pid: int, attempt_number: int) -> bool:
    """Returns False, and damages nothing, once an attempt after `attempt_number` has started."""
    with contextlib.ExitStack() as stack:
        files = []
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if is_spill_file(descriptor):
                    files.append(stack.enter_context(descriptor.open("r+b", buffering=0)))
        # The files are opened before this check, so none belongs to a later attempt.
        if get_attempt_count(cluster) > attempt_number:
            return False
        for file in files:
            # The worker may have reused its descriptor for another file.
            descriptor = Path(f"/proc/self/fd/{file.fileno()}")
            if is_spill_file(descriptor) and (byte_count := descriptor.stat().st_size) > 100:
                file.seek(byte_count // 2)
                file.write(b"damage")
        return True


def is_spill_file(descriptor: Path) -> bool:
    return "/spill/" in str(descriptor.readlink())


def get_attempt_count(cluster: Cluster) -> int:
    return cluster.run_query("SELECT max(attempt_count) FROM system.queries WHERE sql LIKE 'SELECT count(n)%'")[0][0] or 0


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT)}), data / "events" / "a.parquet", row_group_size=100_000)
        with (Cluster(data, "--workers", "2", "--threads", "1", "--memory", "256MB", "--max-query-memory", "24MB") as cluster,
              ThreadPoolExecutor() as executor):
            workers = cluster.list_nodes("worker")[:1 if IS_CONTROL else 2]
            query = executor.submit(cluster.run_query, SQL)
            for attempt_number, worker in enumerate(workers, 1):
                while not query.done() and damage_spill_files(cluster, worker["pid"], attempt_number):
                    time.sleep(0.02)
            try:
                rows = query.result()
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} attempt_count={get_attempt_count(cluster)} {error}"]
            print(f"attempt_count={get_attempt_count(cluster)}")
            return [] if rows == [(ROW_COUNT - 64,)] else [f"expected={ROW_COUNT - 64} actual={rows}"]


run_check(find_violations)
