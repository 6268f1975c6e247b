"""A restarted node with both roles waits for its worker's compilers, and is not ready before that warm-up has ended.

CONTROL=1 restarts it as a worker.
"""

import contextlib
import subprocess
import time
import urllib.request
from pathlib import Path

import duckdb
import psycopg
from harness import BASE_PORT, IS_CONTROL, SLUICE, create_temp_directory, run_check, wait_until
from warm_up_log import MIN_WARM_UP_SECONDS, measure_warm_up, read_state_times


def start_node(stack: contextlib.ExitStack, data: Path, index: int, role: str = "both") -> subprocess.Popen:
    node = subprocess.Popen([SLUICE, "node", f"--role={role}", f"--data={data}", f"--state-directory={data}/.state-{index}", "--threads=1",
                             "--memory=256MB", f"--pg-port={BASE_PORT + index}", f"--http-port={BASE_PORT + 5 + index}",
                             f"--internal-port={BASE_PORT + 10 + index}", f"--join=127.0.0.1:{BASE_PORT + 10},127.0.0.1:{BASE_PORT + 11}"],
                            stderr=stack.enter_context((data / f".log-{index}").open("w")))
    stack.callback(node.wait)
    stack.callback(node.kill)
    return node


def is_answered(index: int, path: str) -> bool:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 5 + index}/{path}", timeout=5):
            return True
    except OSError:
        return False


def find_violations() -> list[str]:
    with create_temp_directory() as data, contextlib.ExitStack() as stack:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT i // 10000 AS tenant_id, i AS id FROM range(200000) r(i)) TO '{data}/events/a.parquet'")
        nodes = [start_node(stack, data, index) for index in range(2)]
        assert wait_until(lambda: is_answered(0, "ready") and is_answered(1, "ready"), 60), "the nodes did not become ready"
        with psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice", autocommit=True) as connection:
            for index in range(200):
                connection.execute(f"SELECT sum(id) FROM events WHERE tenant_id = {index % 20} AND id % 1000 <> {index}")
        nodes[1].terminate()
        nodes[1].wait()
        start_time = time.monotonic()
        start_node(stack, data, 1, "worker" if IS_CONTROL else "both")
        elapsed_seconds = measure_warm_up(BASE_PORT + 11, start_time, lambda: is_answered(1, "ready"))
        print(f"{elapsed_seconds=:.1f}")
        if elapsed_seconds < MIN_WARM_UP_SECONDS:
            return [f"ready after {elapsed_seconds=:.1f}"]
        ready_time, log = time.time(), data / ".log-1"
        state_times = read_state_times(log)
        has_waited = "COMPILING" in state_times and state_times["READY"] <= ready_time
        return [] if has_waited else [f"{ready_time=} with {state_times=}"]


run_check(find_violations)
