"""A tenant of weight 1 gets about half of the CPU time of a waiting one of weight 2, also beside a second tenant of weight 2.

Tenant 1 sends long queries, and the others short ones. CONTROL=1 gives tenant 2 long queries.
"""

import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

LONG_ROW_COUNT, SHORT_ROW_COUNT = 300_000, 3000
ROW_COUNT_BY_TENANT = {1: LONG_ROW_COUNT, 2: LONG_ROW_COUNT if IS_CONTROL else SHORT_ROW_COUNT, 3: SHORT_ROW_COUNT}


def read_cpu_seconds(cluster: Cluster) -> dict[int, float]:
    metrics = requests.get(f"http://127.0.0.1:{cluster.http_port}/metrics", timeout=30).text
    return {int(tenant): float(value) for tenant, value in re.findall(r'sluice_tenant_cpu_seconds_total\{tenant="(\d+)"\} (\S+)', metrics)}


def run_client(cluster: Cluster, tenant: int, stop_event: threading.Event) -> None:
    with cluster.connect() as connection:
        connection.execute(f"SET sluice.tenant = '{tenant}'")
        while not stop_event.is_set():
            connection.execute(f"SELECT max(md5(md5(md5((amount + random())::text)))) FROM events WHERE amount < {ROW_COUNT_BY_TENANT[tenant]}")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": np.arange(1, 4).repeat(LONG_ROW_COUNT), "amount": np.arange(3 * LONG_ROW_COUNT) % LONG_ROW_COUNT}), data / "events/a.parquet")
        stop_event = threading.Event()
        with Cluster(data, "--workers", "1", "--threads", "1", "--memory", "512MB", "--tenant-weight", "1=2,2=2") as cluster, ThreadPoolExecutor(12) as executor:
            clients = [executor.submit(run_client, cluster, tenant, stop_event) for tenant, row_count in ROW_COUNT_BY_TENANT.items()
                       for _ in range(4 if row_count == SHORT_ROW_COUNT else 2)]
            try:
                time.sleep(20)
                initial = read_cpu_seconds(cluster)
                time.sleep(40)
                cpu_seconds = {tenant: round(seconds - initial.get(tenant, 0), 1) for tenant, seconds in read_cpu_seconds(cluster).items()}
            finally:
                stop_event.set()
            for client in clients:
                client.result()
            print(f"{cpu_seconds=}")
            return [f"tenant 3 has over 0.8 of the CPU time of tenant 1: {cpu_seconds=}"] if cpu_seconds[3] > 0.8 * cpu_seconds[1] else []


run_check(find_violations)
