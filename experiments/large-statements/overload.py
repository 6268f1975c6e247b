#!/usr/bin/env python3
"""Checks that no query starves or hangs under four kinds of overload.

Usage: LARGE_TENANT=ID overload.py PORT STATE_DIRECTORY LIGHT_TENANT CASE[,CASE...]
The case `backlog` expects one thread, and `pause` workers and --tenant-concurrency '*=2'.
"""

import concurrent.futures
import os
import pathlib
import signal
import subprocess
import sys
import threading
import time

from client import Client
from statements import LARGE_TENANT

PORT, STATE_DIRECTORY, LIGHT_TENANT = int(sys.argv[1]), sys.argv[2], sys.argv[3]
PROCESS_IDS = {str(file): int(file.read_text().split()[0]) for file in pathlib.Path(STATE_DIRECTORY).rglob("*pid")}


def hash_rows(row_count: int) -> str:
    return f"SELECT max(md5(n::text)) FROM generate_series(1, {row_count}) n"


def time_query(statement: str, tenant: str, run_count: int = 5) -> str:
    """Returns the median and the maximum of the times."""
    client = Client(PORT, tenant)
    client.run_query("SET sluice.reuse_partial_results = off")
    seconds = []
    for _ in range(run_count):
        start = time.monotonic()
        answer = client.run_query(statement)
        assert not answer.startswith("ERROR"), answer
        seconds.append(time.monotonic() - start)
    return f"{1000 * sorted(seconds)[run_count // 2]:.0f}/{1000 * max(seconds):.0f} ms"


def run_backlog() -> str:
    stopped = threading.Event()

    def repeat_query() -> None:
        client = Client(PORT, LARGE_TENANT)
        while not stopped.is_set():
            client.run_query(hash_rows(50_000))

    alone = time_query(hash_rows(560_000), LARGE_TENANT), time_query(hash_rows(50_000), LARGE_TENANT)
    for _ in range(24):
        threading.Thread(target=repeat_query).start()
    time.sleep(2)
    loaded = time_query(hash_rows(560_000), LARGE_TENANT), time_query("SELECT count(*) FROM events", LIGHT_TENANT, 200)
    stopped.set()
    return f"alone {alone[0]}; beside 24 clients of {alone[1]}: {loaded[0]}; another tenant {loaded[1]}"


def run_busy_cores() -> str:
    alone = time_query(hash_rows(2_000_000), LARGE_TENANT)
    cores = os.sched_getaffinity(max(PROCESS_IDS.values()))
    loops = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for core in cores]
    loaded = time_query(hash_rows(2_000_000), LARGE_TENANT)
    for loop in loops:
        loop.kill()
    return f"alone {alone}; with a busy process on each core {loaded}"


def run_stalled_readers() -> str:
    statement = "SELECT count(*) FROM (SELECT session_id, count(DISTINCT page_path) FROM events WHERE tenant_id < 9 GROUP BY 1) t"
    alone = time_query(statement, "")
    readers = [Client(PORT, LARGE_TENANT) for _ in range(40)]
    for reader in readers:
        reader.send_query("SELECT event_id, page_path, referrer_domain, session_id, count(*) FROM events GROUP BY 1, 2, 3, 4")
    time.sleep(10)
    return f"alone {alone}; beside 40 stalled aggregations {time_query(statement, '')}"


def run_pause() -> str:
    statement = "SELECT max(md5(page_path || event_id)) FROM events"
    expected = Client(PORT, LARGE_TENANT).run_query(statement)
    monitor = Client(PORT)
    workers = [process_id for name, process_id in PROCESS_IDS.items() if "worker" in name]
    max_running_count = 0
    with concurrent.futures.ThreadPoolExecutor(101) as pool:
        answers = [pool.submit(Client(PORT, LARGE_TENANT).run_query, statement) for _ in range(100)]
        pool.submit(pause_workers, workers)
        while not all(answer.done() for answer in answers):
            running = monitor.run_query(f"SELECT count(*) FROM system.queries WHERE state = 'running' AND tenant = '{LARGE_TENANT}'")
            max_running_count = max(max_running_count, int(running))
    return f"{sum(answer.result() == expected for answer in answers)} of 100 right; at most {max_running_count} ran at once"


def pause_workers(process_ids: list[int]) -> None:
    for process_id in process_ids:
        time.sleep(0.3)
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.6)
        os.kill(process_id, signal.SIGCONT)


CASES = {"backlog": run_backlog, "busy_cores": run_busy_cores, "stalled_readers": run_stalled_readers, "pause": run_pause}
for case in sys.argv[4].split(","):
    print(f"{case}: {CASES[case]()}", flush=True)
