"""A tenant gets 50 files a second and is compacted every 0.2 s, which is less than one listing of its table takes.

Its queries must not fail, and each must see a prefix of the arrivals. CONTROL=1 compacts nothing.
"""

import io
import itertools
import random
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OLD_FILE_COUNT = 30_000
DIRECTORY_COUNT = 20
ARRIVAL_INTERVAL_SECONDS = 0.02
COMPACTION_INTERVAL_SECONDS = 0.2
DURATION_SECONDS = 20


def encode_file(tenant_id: int, numbers: list[int]) -> bytes:
    content = io.BytesIO()
    pq.write_table(pa.table({"tenant_id": [tenant_id] * len(numbers), "number": numbers}), content)
    return content.getvalue()


def write_files(table: Path, stop: threading.Event) -> None:
    generator = random.Random(1)

    def add_file(name: str, numbers: list[int]) -> Path:
        hidden = table / str(generator.randrange(DIRECTORY_COUNT)) / ".next"
        hidden.write_bytes(encode_file(1, numbers))
        return hidden.rename(hidden.with_name(f"{name}.parquet"))

    young_paths: dict[int, Path] = {}
    compaction_time = time.monotonic()
    for number in itertools.count():
        young_paths[number] = add_file(f"new-{number}", [number])
        if stop.wait(ARRIVAL_INTERVAL_SECONDS):
            return
        if not IS_CONTROL and time.monotonic() - compaction_time > COMPACTION_INTERVAL_SECONDS:
            add_file(f"compacted-{number}", list(young_paths))
            while young_paths:
                young_paths.popitem()[1].unlink()
            compaction_time = time.monotonic()


def find_violations() -> list[str]:
    content = encode_file(2, [0])
    with create_temp_directory() as data:
        table = data / "events"
        for index in range(DIRECTORY_COUNT):
            (table / str(index)).mkdir(parents=True)
        for index in range(OLD_FILE_COUNT):
            (table / str(index % DIRECTORY_COUNT) / f"{index}.parquet").write_bytes(content)
        options = ("--workers", "1", "--memory", "1GB", "--coordinator-memory", "1GB", "--refresh-interval", "500ms")
        with Cluster(data, *options) as cluster, cluster.connect() as connection:
            stop = threading.Event()
            writer = threading.Thread(target=write_files, args=(table, stop))
            writer.start()
            deadline = time.monotonic() + DURATION_SECONDS
            counts = []
            try:
                while time.monotonic() < deadline:
                    count, expected_count = connection.execute(
                        "SELECT count(DISTINCT number), coalesce(max(number) + 1, 0) FROM events WHERE tenant_id = 1"
                    ).fetchall()[0]
                    if count != expected_count:
                        return [f"count(DISTINCT number): expected={expected_count} actual={count}"]
                    counts.append(count)
                    time.sleep(0.02)
            except psycopg.Error as error:
                return [f"after query_count={len(counts)}: {error.sqlstate} {error}"]
            finally:
                stop.set()
                writer.join()
            print(f"query_count={len(counts)} row_count={counts[-1]}")
            return [] if counts[-1] > 0 else ["no arrival became visible"]


run_check(find_violations)
