"""Queries succeed while 40 tenants each get 10 files a second, and are each compacted every 0.2 s at different times.

That is less than one refresh of their table takes. CONTROL=1 compacts nothing.
"""

import io
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OLD_FILE_COUNT = 20_000
TENANT_COUNT = 40
COMPACTION_INTERVAL_SECONDS = 0.2


def encode_file(numbers: list[int]) -> bytes:
    content = io.BytesIO()
    pq.write_table(pa.table({"number": numbers}), content)
    return content.getvalue()


def write_files(table: Path, stop: threading.Event) -> None:
    """Takes turns among the tenants. Each turn compacts the tenant's young file, and adds the next."""
    content = encode_file([1])
    for turn in itertools.count():
        directory = table / f"tenant_id={1 + turn % TENANT_COUNT}"
        for name in (f"compacted-{turn}", f"young-{turn}"):
            (directory / ".next").write_bytes(content)
            (directory / ".next").rename(directory / f"{name}.parquet")
        if turn >= TENANT_COUNT and not IS_CONTROL:
            (directory / f"young-{turn - TENANT_COUNT}.parquet").unlink()
        if stop.wait(COMPACTION_INTERVAL_SECONDS / TENANT_COUNT):
            return


def check_tenant(cluster: Cluster, tenant: int) -> str | None:
    try:
        cluster.run_query(f"SELECT sum(number) FROM events WHERE tenant_id = {tenant}")
    except psycopg.Error as error:
        return f"sqlstate={error.sqlstate} {error}"
    return None


def find_violations() -> list[str]:
    content = encode_file([0])
    with create_temp_directory() as data:
        table = data / "events"
        for tenant in range(TENANT_COUNT + 1):
            (table / f"tenant_id={tenant}").mkdir(parents=True)
        for index in range(OLD_FILE_COUNT):
            (table / "tenant_id=0" / f"{index}.parquet").write_bytes(content)
        with Cluster(data, "--workers", "1", "--refresh-interval", "500ms") as cluster, ThreadPoolExecutor(4) as executor:
            stop = threading.Event()
            writer = threading.Thread(target=write_files, args=(table, stop))
            writer.start()
            try:
                time.sleep(3)
                return [violation for violation in executor.map(lambda tenant: check_tenant(cluster, tenant), range(1, 5)) if violation]
            finally:
                stop.set()
                writer.join()


run_check(find_violations)
