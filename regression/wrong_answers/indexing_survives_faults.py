"""A cluster with a segment store answers rightly and catches up while its nodes fail and the store is deleted.

Faults, under a client that checks every answer: the leading coordinator and a worker are killed while many files are indexed,
another worker is paused, files arrive and leave, and then the whole store is deleted. CONTROL=1 leaves out the faults.
"""

import collections
import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

FILE_COUNT, FILE_ROW_COUNT, TENANT_COUNT = 24, 250_000, 12
CATCH_UP_TIMEOUT_SECONDS = 120
FOLLOWER_INDEX = 1


def write_file(directory: Path, ordinal: int) -> np.ndarray:
    """Returns the sum of each tenant's amounts."""
    generator = np.random.default_rng(ordinal)
    tenants = np.minimum(generator.zipf(1.5, FILE_ROW_COUNT), TENANT_COUNT) - 1
    amounts = generator.integers(0, 1000, FILE_ROW_COUNT)
    times = (ordinal * FILE_ROW_COUNT + np.arange(FILE_ROW_COUNT)).astype("datetime64[s]").astype("datetime64[us]")
    columns = {"tenant_id": tenants, "event_time": times, "ordinal": np.full(FILE_ROW_COUNT, ordinal), "amount": amounts}
    pq.write_table(pa.table(columns), directory / ".partial")
    (directory / ".partial").rename(directory / f"{ordinal:03}.parquet")
    return np.bincount(tenants, amounts, TENANT_COUNT)


def read_lag(cluster: Cluster) -> tuple[int, int, int]:
    with cluster.connect(FOLLOWER_INDEX) as connection:
        return connection.execute("SELECT sum(row_count), sum(unindexed_row_count), sum(uncompacted_row_count) FROM system.tables").fetchall()[0]


def find_violations() -> list[str]:
    violations: list[str] = []
    outcomes: collections.Counter[str] = collections.Counter()
    is_stopped = threading.Event()

    def check_answers() -> None:
        """Files 1 to FILE_COUNT - 1 are always present. Any other counts wholly or not at all."""
        tenant_generator = random.Random(1)
        with cluster.connect(FOLLOWER_INDEX) as connection:
            while not is_stopped.wait(0.1):
                tenant = tenant_generator.randrange(TENANT_COUNT)
                try:
                    actual = dict(connection.execute(f"SELECT ordinal, sum(amount) FROM events WHERE tenant_id = {tenant} GROUP BY 1"))
                except psycopg.Error as error:
                    violations.append(f"{error.sqlstate} {error}")
                    continue
                outcomes["answered"] += 1
                if not set(range(1, FILE_COUNT)) <= set(actual) or any(sums[key][tenant] != value for key, value in actual.items()):
                    violations.append(f"wrong answer: {tenant=} {actual=}")

    def await_indexing(phase: str, file_count: int) -> None:
        start_time = time.monotonic()
        if not wait_until(lambda: read_lag(cluster) == (file_count * FILE_ROW_COUNT, 0, 0), CATCH_UP_TIMEOUT_SECONDS):
            violations.append(f"the store has not caught up: {phase=} lag={read_lag(cluster)}")
        print(f"{phase=} elapsed_seconds={time.monotonic() - start_time:.1f}", flush=True)

    with create_temp_directory() as directory:
        table, store = directory / "data" / "events", directory / "store"
        table.mkdir(parents=True)
        (directory / "staged").mkdir()
        sums = {ordinal: write_file(directory / "staged" if ordinal else table, ordinal) for ordinal in range(FILE_COUNT + 5)}
        options = ["--segment-store", str(store), "--coordinators", "2", "--workers", "3", "--threads", "1", "--memory", "512MB"]
        with Cluster(directory / "data", *options) as cluster:
            process_ids = {node["node_id"]: node["pid"] for node in cluster.list_nodes()}
            for ordinal in range(1, FILE_COUNT):
                (directory / "staged" / f"{ordinal:03}.parquet").rename(table / f"{ordinal:03}.parquet")
            assert wait_until(lambda: read_lag(cluster)[0] == FILE_COUNT * FILE_ROW_COUNT, 60), "the files have not arrived"
            client = threading.Thread(target=check_answers)
            client.start()
            try:
                if not IS_CONTROL:
                    print(f"lag_at_faults={read_lag(cluster)}", flush=True)
                    os.kill(process_ids["coordinator-1"], signal.SIGKILL)
                    os.kill(process_ids["worker-1"], signal.SIGKILL)
                    os.kill(process_ids["worker-2"], signal.SIGSTOP)
                    time.sleep(3)
                    os.kill(process_ids["worker-2"], signal.SIGCONT)
                await_indexing("lost_nodes", FILE_COUNT)

                (table / "000.parquet").unlink()
                for ordinal in range(FILE_COUNT, FILE_COUNT + 5):
                    (directory / "staged" / f"{ordinal:03}.parquet").rename(table / f"{ordinal:03}.parquet")
                if not IS_CONTROL:
                    store.rename(directory / "deleted")
                    shutil.rmtree(directory / "deleted")
                    if not wait_until(lambda: any(store.glob("descriptor/*")), CATCH_UP_TIMEOUT_SECONDS):
                        violations.append("the deleted store has no new descriptor")
                await_indexing("deleted_store", FILE_COUNT + 4)
            finally:
                is_stopped.set()
                client.join()
            with cluster.connect(FOLLOWER_INDEX) as connection:
                total = connection.execute("SELECT sum(amount) FROM events").fetchall()[0][0]
            if total != sum(tenant_sums.sum() for ordinal, tenant_sums in sums.items() if ordinal > 0):
                violations.append(f"wrong final sum: {total=}")
    print(dict(outcomes))
    return violations if outcomes["answered"] else [*violations, "no query was answered"]


run_check(find_violations)
