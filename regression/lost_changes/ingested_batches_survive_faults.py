"""Each acknowledged batch is in its table once and whole, and the files stay few, while maintenance runs, the store loses replies,
and coordinators are paused and killed. Queries never see a part of a batch, or a batch twice.

CONTROL=1 injects no fault.
"""

import itertools
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import requests
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from ingestion import LOCATION_KINDS, DataLocation, open_location, post_rows

BATCH_ROW_COUNT = 20
CLIENT_COUNT = 4
MAX_FILE_COUNT = 30


def send_batches(cluster: Cluster, client_index: int, is_stopped: threading.Event) -> list[int]:
    """Repeats each batch, at either coordinator, until it is acknowledged. Returns the ids of the batches."""
    batch_ids = []
    for batch_id in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(client_index, CLIENT_COUNT)):
        body = "\n".join(json.dumps({"tenant_id": row % 3, "batch_id": batch_id, "row_id": row}) for row in range(BATCH_ROW_COUNT))
        for attempt in itertools.count(batch_id // CLIENT_COUNT + client_index):
            try:
                reply = post_rows(cluster, "events", body, attempt % 2, timeout_seconds=2, Idempotency_Key=str(batch_id))
            except requests.RequestException:
                continue
            if reply.status_code == 200:
                break
            if reply.status_code != 503:
                raise RuntimeError(f"batch_id={batch_id}: {reply.status_code} {reply.text}")
        batch_ids.append(batch_id)
    return batch_ids


def find_partial_batches(cluster: Cluster, is_stopped: threading.Event) -> list[str]:
    with cluster.connect() as connection:
        while not is_stopped.wait(0.2):
            try:
                rows = connection.execute(f"SELECT batch_id, count(*) FROM events GROUP BY 1 HAVING count(*) <> {BATCH_ROW_COUNT}").fetchall()
            except psycopg.OperationalError as error:
                if error.sqlstate != "58P01":  # Files are deleted after only 2 s.
                    raise
                continue
            if rows:
                return [f"a query saw (batch_id, row_count) = {rows[:3]}"]
    return []


def inject_faults(cluster: Cluster, location: DataLocation) -> None:
    pid = cluster.list_nodes("coordinator")[1]["pid"]
    generator = random.Random(1)
    for server in location.servers:
        server.loses_reply = lambda: not IS_CONTROL and generator.random() < 0.05
    for signal_number, delay_seconds in ((signal.SIGSTOP, 5), (signal.SIGCONT, 6), (signal.SIGKILL, 4)):
        time.sleep(delay_seconds)
        if not IS_CONTROL:
            os.kill(pid, signal_number)
    time.sleep(2)


def check_location(location: DataLocation) -> list[str]:
    location.change_table("create", "events", "tenant_id int, batch_id bigint, row_id int", "--deletion-delay", "2s")
    is_stopped = threading.Event()
    with location.create_cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
        clients = [executor.submit(send_batches, cluster, index, is_stopped) for index in range(CLIENT_COUNT)]
        reader = executor.submit(find_partial_batches, cluster, is_stopped)
        try:
            inject_faults(cluster, location)
        finally:
            is_stopped.set()
        expected = sorted((batch_id, row) for client in clients for batch_id in client.result() for row in range(BATCH_ROW_COUNT))
        violations = reader.result()

        def count_files() -> int:
            return sum(path.endswith(".parquet") for path in location.list_files())

        if not wait_until(lambda: count_files() <= MAX_FILE_COUNT, 120):
            violations.append(f"file_count={count_files()} remains after batch_count={len(expected) // BATCH_ROW_COUNT}")
        if not wait_until(lambda: cluster.run_query("SELECT batch_id, row_id FROM events ORDER BY 1, 2") == expected, 20):
            violations.append(f"Sluice does not read the row_count={len(expected)} acknowledged rows")
    rows = location.load_table("events").scan().to_arrow()
    if sorted(zip(rows["batch_id"].to_pylist(), rows["row_id"].to_pylist())) != expected:
        violations.append(f"PyIceberg reads row_count={len(rows)}, and not the {len(expected)} acknowledged rows")
    print(f"{location.kind}: batch_count={len(expected) // BATCH_ROW_COUNT}")
    return violations


def find_violations() -> list[str]:
    violations = []
    for kind in LOCATION_KINDS:
        with create_temp_directory() as directory, open_location(kind, directory) as location:
            violations += [f"{kind}: {violation}" for violation in check_location(location)]
    return violations


run_check(find_violations)
