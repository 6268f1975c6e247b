"""The disk fill stores all columns of a tenant, although together they exceed the pool.

CONTROL=1 gives the workers memory for all of them.
"""

import json
import time
import urllib.request

import duckdb
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT, COLUMN_COUNT = 400_000, 50


def read_endpoint(worker: dict, path: str) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{worker['http_port']}{path}", timeout=30) as response:
        return response.read().decode()


def count_source_bytes(workers: list[dict]) -> float:
    return sum(float(line.split()[1]) for worker in workers for line in read_endpoint(worker, "/metrics").splitlines()
               if line.startswith("sluice_storage_read_bytes_total"))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        columns = ", ".join(f"random() AS value_{index}" for index in range(COLUMN_COUNT))
        pq.write_table(duckdb.sql(f"""SELECT 1::bigint AS tenant_id, timestamp '2026-01-01' + to_seconds(i) AS ts, i AS number, {columns}
                                      FROM range({ROW_COUNT}) t(i)""").to_arrow_table(), data / "events/0.parquet", row_group_size=20_000)
        with Cluster(data, "--memory", "512MB" if IS_CONTROL else "160MB") as cluster:
            workers = cluster.list_nodes("worker")
            cluster.run_query("SELECT sum(number) FROM events WHERE tenant_id = 1")
            time.sleep(3)
            if not wait_until(lambda: all(json.loads(read_endpoint(worker, "/health"))["fill_percent"] == 100 for worker in workers), 120):
                raise RuntimeError("fill_percent did not reach 100 within 120 s")
            time.sleep(5)
            stored_megabytes = [sum(path.stat().st_size for path in (cluster.state_directory / worker["node_id"]).rglob("v*.segment")) >> 20 for worker in workers]
            previous_bytes = count_source_bytes(workers)
            cluster.run_query(f"SELECT {', '.join(f'max(value_{index})' for index in range(COLUMN_COUNT))} FROM events WHERE tenant_id = 1")
            source_megabytes = int(count_source_bytes(workers) - previous_bytes) >> 20
            return [f"at fill_percent=100: {stored_megabytes=}, and a query read {source_megabytes=}, expected 0"] if source_megabytes else []


run_check(find_violations)
