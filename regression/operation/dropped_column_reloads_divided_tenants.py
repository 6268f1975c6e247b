"""Workers keep the shards of a divided tenant when a column before the shard key is dropped.

CONTROL=1 puts that column after the shard key.
"""

import json
import time
import urllib.request
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

FILE_COUNT, ROWS_PER_FILE = 3, 400_000


def write_file(path: Path, row_count: int, column_names: str) -> None:
    pq.write_table(duckdb.sql(f"""
        SELECT {column_names} FROM (
          SELECT CASE WHEN i < {row_count} * 0.8 THEN 1 ELSE 2 + i * 20 // {row_count} END::bigint AS tenant_id, timestamp '2026-01-01' + to_seconds(i) AS ts,
            (hash(i) % 50000)::bigint AS user_id, random() AS amount, 'x' AS legacy
          FROM range({row_count}) t(i))""").to_arrow_table(), path, row_group_size=30_000)


def read_endpoint(worker: dict, path: str) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{worker['http_port']}{path}", timeout=30) as response:
        return response.read().decode()


def count_source_bytes(workers: list[dict]) -> int:
    return sum(int(float(line.split()[1])) for worker in workers for line in read_endpoint(worker, "/metrics").splitlines()
               if line.startswith("sluice_storage_read_bytes_total"))


def run_queries(cluster: Cluster, workers: list[dict], query_count: int) -> int:
    """Runs one query a second, and returns the bytes that `workers` have read from the table's files meanwhile."""
    previous_bytes = count_source_bytes(workers)
    for _ in range(query_count):
        cluster.run_query("SELECT count(DISTINCT user_id), max(amount), max(ts) FROM events WHERE tenant_id = 1")
        time.sleep(1)
    return count_source_bytes(workers) - previous_bytes


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        write_file(data / "events/0.parquet", 1000, "tenant_id, ts, user_id, legacy, amount" if IS_CONTROL else "tenant_id, ts, legacy, user_id, amount")
        for index in range(1, FILE_COUNT + 1):
            write_file(data / f"events/{index}.parquet", ROWS_PER_FILE, "tenant_id, ts, user_id, amount")
        with Cluster(data, "--workers", "3", "--memory", "400MB", "--rows-per-partition", "20000", "--shard-keys", "events=user_id") as cluster:
            workers = cluster.list_nodes("worker")
            run_queries(cluster, workers, 5)
            if not wait_until(lambda: all(json.loads(read_endpoint(worker, "/health"))["fill_percent"] == 100 for worker in workers)
                              and run_queries(cluster, workers, 3) == 0, 120):
                raise RuntimeError("the caches were not filled within 120 s")
            (data / "events/0.parquet").unlink()
            source_bytes = run_queries(cluster, workers, 12)
            table_bytes = sum(path.stat().st_size for path in (data / "events").iterdir())
            return [f"after column=legacy was dropped: {source_bytes=} of {table_bytes=}, expected under a tenth"] if source_bytes > table_bytes / 10 else []


run_check(find_violations)
