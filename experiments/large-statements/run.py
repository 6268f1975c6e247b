#!/usr/bin/env python3
"""Runs each of statements.py alone, and then from eight clients beside another tenant's light queries.

Usage: LARGE_TENANT=ID run.py PORT STATE_DIRECTORY LIGHT_TENANT [NAME_REGEX]
Prints the seconds alone; the light queries' p50, p99, maximum and share within 3 times the idle p50;
the seconds from cancelling the eight
clients until no query holds memory or a thread; the peak resident memory; and the answer.
"""

import multiprocessing
import pathlib
import re
import sys
import threading
import time

from client import Client
from statements import LARGE_TENANT, STATEMENTS

PORT, STATE_DIRECTORY, LIGHT_TENANT = int(sys.argv[1]), sys.argv[2], sys.argv[3]
TIMEOUT = "SET statement_timeout = '8s'"
CLIENT_COUNT = 8
LOAD_SECONDS = 4
LIGHT_QUERY = "SELECT country, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 5"
# The probe itself is one instance.
OTHER_INSTANCES = "SELECT sum(live_instance_count) > 1 OR sum(query_memory_bytes) > 16000000 FROM system.nodes"


def measure_light_latencies(seconds: float, idle_millis: float, pause_seconds: float = 0.003) -> str:
    client = Client(PORT, LIGHT_TENANT)
    latencies = []
    end = time.monotonic() + seconds
    while (start := time.monotonic()) < end:
        if (answer := client.run_query(LIGHT_QUERY)).startswith("ERROR"):
            return answer
        latencies.append(1000 * (time.monotonic() - start))
        time.sleep(pause_seconds)
    latencies.sort()
    share = sum(latency <= 3 * idle_millis for latency in latencies) / len(latencies)
    return f"{latencies[len(latencies) // 2]:5.1f} {latencies[len(latencies) * 99 // 100]:6.1f} {latencies[-1]:5.0f} ms {share:6.1%}"


def read_peak_megabytes() -> int:
    statuses = [pathlib.Path(f"/proc/{file.read_text().split()[0]}/status") for file in pathlib.Path(STATE_DIRECTORY).rglob("*pid")]
    return max(int(status.read_text().split("VmHWM:")[1].split()[0]) for status in statuses) // 1024


def repeat_statement(client: Client, statement: str, stopped: threading.Event) -> None:
    while not stopped.is_set():
        # A new alias makes a new shape, which misses the plan cache.
        client.run_query(f"SELECT * FROM ({statement}) t{time.monotonic_ns()}")


def run_statement(name: str, statement: str) -> None:
    clients = [Client(PORT, LARGE_TENANT) for _ in range(CLIENT_COUNT)]
    clients[0].run_query(TIMEOUT)
    start = time.monotonic()
    answer = clients[0].run_query(statement)
    seconds = time.monotonic() - start

    stopped = threading.Event()
    threads = [threading.Thread(target=repeat_statement, args=(client, statement, stopped)) for client in clients]
    pending_latencies = light_process.apply_async(measure_light_latencies, (LOAD_SECONDS, idle_median_millis))
    for thread in threads:
        thread.start()
    latencies = pending_latencies.get()

    stopped.set()
    start = time.monotonic()
    while active_clients := [client for client, thread in zip(clients, threads) if thread.is_alive()]:
        for client in active_clients:
            client.cancel_query()
        time.sleep(0.02)
    while monitor.run_query(OTHER_INSTANCES) != "f" and time.monotonic() - start < 10:
        time.sleep(0.01)
    cancel_seconds = time.monotonic() - start
    print(f"{name:22} {seconds:5.2f} s {latencies} {cancel_seconds:5.2f} s {read_peak_megabytes()} MB {answer[:70]}", flush=True)


with multiprocessing.get_context("fork").Pool(1) as light_process:
    monitor = Client(PORT)
    measure_light_latencies(15, 0, 0)
    idle_latencies = measure_light_latencies(LOAD_SECONDS, 1)
    idle_median_millis = float(idle_latencies.split()[0])
    print(f"{'idle':30} {idle_latencies}", flush=True)
    for statement_name, statement_text in STATEMENTS.items():
        if re.search("".join(sys.argv[4:]), statement_name):
            run_statement(statement_name, statement_text)
