"""Fails if this bug returns: after one slow read, I/O threads of a worker stay at the lowest CPU priority.

Trigger: the only file of a cold table has a write lease for a few seconds, so its open(2) blocks; an S3 read of over 1 s acts alike.
Further queries of the table wait for that read. The lease then ends, all queries complete, and the worker is idle. Default settings.
Expected: as on afe598a6, the threads `sluice-io-N` have the worker's nice value plus 10, a tenth of a contended core.
CONTROL=1 takes no lease.
"""

import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

QUERY_COUNT = 5


def list_io_nice_values(process_id: int) -> list[int]:
    return sorted(os.getpriority(os.PRIO_PROCESS, int(task.name)) for task in Path(f"/proc/{process_id}/task").iterdir()
                  if (task / "comm").read_text().strip().removeprefix("sluice-io-").isdigit())


def find_violations() -> list[str]:
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.sql(f"COPY (SELECT i % 100 AS tenant_id, i AS amount FROM range(300000) AS t(i)) TO '{data}/events/0.parquet'")
        with Cluster(data, "--workers", "1", "--threads", "8", "--memory", "512MB") as cluster:
            process_id = cluster.list_nodes("worker")[0]["pid"]
            expected = list_io_nice_values(process_id)
            with ThreadPoolExecutor(QUERY_COUNT) as executor, open(data / "events/0.parquet") as leased_file:
                if not IS_CONTROL:
                    fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                results = []
                for tenant_id in range(QUERY_COUNT):
                    results.append(executor.submit(cluster.run_query, f"SELECT count(amount) FROM events WHERE tenant_id = {tenant_id}"))
                    time.sleep(1)
            assert [result.result() for result in results] == [[(3000,)]] * QUERY_COUNT
            time.sleep(5)
            actual = list_io_nice_values(process_id)
    return [f"nice values of the idle worker's I/O threads: {expected=} {actual=}"] if actual != expected else []


run_check(find_violations)
