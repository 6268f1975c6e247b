"""A cold scan keeps progressing on cores that a busy program in the node's scheduling group also uses.

The I/O threads get the tenth of a core that their nice value gives them, so a scan of 0.5 s takes about 5 s.
CONTROL=1 starts no busy loop.
"""

import contextlib
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, SLUICE, create_temp_directory, run_check, wait_until

FILE_COUNT, ROW_COUNT, TIMEOUT_SECONDS = 30, 1_000_000, 35


def read_io_statistics(pid: int) -> np.ndarray:
    """Returns the running seconds, runnable seconds and time slices of the sluice-io threads."""
    totals = np.zeros(3)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (task / "comm").read_text().startswith("sluice-io"):
                totals += np.array((task / "schedstat").read_text().split(), float) / [1e9, 1e9, 1]
    return totals


def is_port_open() -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", BASE_PORT)) == 0


def find_violations() -> list[str]:
    with create_temp_directory() as data, contextlib.ExitStack() as stack:
        ids = np.arange(ROW_COUNT)
        for name in ("warm_up", "events"):
            (data / name).mkdir()
            for index in range(FILE_COUNT):
                pq.write_table(pa.table({"tenant_id": ids % 100, "amount": ids % 1000}), data / name / f"{index}.parquet")
        cores = sorted(os.sched_getaffinity(0))[:2]
        os.sched_setaffinity(0, cores)
        # `sluice node` stays in this session, and so in the scheduling group of the busy loops.
        node = subprocess.Popen([SLUICE, "node", f"--data={data}", f"--state-directory={data}/.state", "--threads=2", "--memory=128MB",
                                 "--disk-cache-size=0", f"--pg-port={BASE_PORT}", f"--http-port={BASE_PORT + 5}",
                                 f"--internal-port={BASE_PORT + 10}"], stderr=subprocess.DEVNULL)
        stack.callback(node.wait)
        stack.callback(node.kill)
        pid = node.pid
        assert wait_until(is_port_open, 60), "the node did not start"
        connection = stack.enter_context(psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice", autocommit=True, options=(
            f"-c statement_timeout={TIMEOUT_SECONDS}s -c sluice.reuse_partial_results=off")))
        for _ in range(2):
            start = time.monotonic()
            connection.execute("SELECT sum(amount) FROM warm_up").fetchall()
        idle_seconds = time.monotonic() - start
        for _ in cores * (not IS_CONTROL):
            process = subprocess.Popen([sys.executable, "-c", "while True: pass"])
            stack.callback(process.wait)
            stack.callback(process.kill)
        start, start_statistics = time.monotonic(), read_io_statistics(pid)
        try:
            outcome = connection.execute("SELECT sum(amount) FROM events").fetchall()
        except psycopg.errors.QueryCanceled:
            outcome = "timeout"
        running_seconds, waiting_seconds, slice_count = read_io_statistics(pid) - start_statistics
        summary = (f"idle_seconds={idle_seconds:.1f} elapsed_seconds={time.monotonic() - start:.1f} outcome={outcome} "
                   f"io_cpu_percent={100 * running_seconds / (running_seconds + waiting_seconds):.1f} slice_micros={1e6 * running_seconds / slice_count:.0f}")
        print(summary)
        return [summary] if outcome == "timeout" else []


run_check(find_violations)
