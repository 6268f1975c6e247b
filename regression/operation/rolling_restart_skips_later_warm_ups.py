"""In a rolling restart of nodes with both roles, the warm-up of each waits for its compilers.

A node that has had no remote hint for 3 s, as on a busy machine, may skip its warm-up. It is then restarted again.
CONTROL=1 restarts only the first node.
"""

import contextlib
import functools
import subprocess
import time
import urllib.request
from pathlib import Path

import duckdb
import psycopg
from harness import BASE_PORT, IS_CONTROL, SLUICE, create_temp_directory, run_check, wait_until
from warm_up_log import MIN_WARM_UP_SECONDS, measure_warm_up, read_state_times

NODE_COUNT = 3
ADVICE_TIMEOUT_SECONDS = 3
MAX_RESTART_COUNT = 5


def start_node(stack: contextlib.ExitStack, data: Path, index: int) -> subprocess.Popen:
    addresses = ",".join(f"127.0.0.1:{BASE_PORT + 10 + peer}" for peer in range(NODE_COUNT))
    node = subprocess.Popen([SLUICE, "node", "--role=both", f"--data={data}", f"--state-directory={data}/.state-{index}", "--threads=1",
                             "--memory=256MB", f"--pg-port={BASE_PORT + index}", f"--http-port={BASE_PORT + 5 + index}",
                             f"--internal-port={BASE_PORT + 10 + index}", f"--join={addresses}"],
                            stderr=stack.enter_context((data / f".log-{index}").open("w")))
    stack.callback(node.wait)
    stack.callback(node.kill)
    return node


def read_page(index: int, path: str) -> str:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 5 + index}/{path}", timeout=5) as response:
            return response.read().decode()
    except OSError:
        return ""


def run_queries() -> None:
    with psycopg.connect(host="127.0.0.1", port=BASE_PORT + NODE_COUNT - 1, user="sluice", autocommit=True) as connection:
        for index in range(400):
            connection.execute(f"SELECT sum(id) FROM events WHERE tenant_id = {index % 40} AND id % 1000 <> {index}")


def find_violations() -> list[str]:
    with create_temp_directory() as data, contextlib.ExitStack() as stack:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT i // 10000 AS tenant_id, i AS id FROM range(400000) r(i)) TO '{data}/events/a.parquet'")
        nodes = [start_node(stack, data, index) for index in range(NODE_COUNT)]
        assert wait_until(lambda: all(read_page(index, "ready") for index in range(NODE_COUNT)), 90), "the nodes did not become ready"
        violations = []
        run_queries()
        for index in range(1 if IS_CONTROL else NODE_COUNT):
            for _ in range(MAX_RESTART_COUNT):
                nodes[index].terminate()
                nodes[index].wait()
                start_time = time.monotonic()
                nodes[index] = start_node(stack, data, index)
                elapsed_seconds = measure_warm_up(BASE_PORT + 10 + index, start_time, functools.partial(read_page, index, "ready"))
                ready_time = time.time()
                state_times = read_state_times(data / f".log-{index}")
                if state_times["READY"] > ready_time:
                    violations.append(f"node {index=} had {ready_time=} before the end of {state_times=}")
                has_waited = "COMPILING" in state_times
                print(f"{index=} {elapsed_seconds=:.1f} {has_waited=}")
                if has_waited or elapsed_seconds < ADVICE_TIMEOUT_SECONDS:
                    break
            if not has_waited or elapsed_seconds < MIN_WARM_UP_SECONDS:
                violations.append(f"node {index=} skipped its warm-up, and was ready after {elapsed_seconds=:.1f}")
        return violations


run_check(find_violations)
