"""Fails if this bug returns: a cold heavy query of a few seconds has no row for 30 s while other threads saturate its core.

Trigger: one node on one core beside two busy loops, which stand for the compilers and arrivals of a cold cluster. The query's
size is chosen so that it takes about 4 s alone.
Expected: it gets a third of the core, and ends within 30 s. At nice 10, its I/O threads got a twentieth.
CONTROL=1 starts no busy loop.
"""

import contextlib
import math
import os
import subprocess
import sys
import time

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, SLUICE, create_temp_directory, run_check, wait_until

FILE_COUNT, ROW_COUNT, IDLE_SECONDS = 30, 1_000_000, 4


def try_connect() -> psycopg.Connection | None:
    with contextlib.suppress(psycopg.OperationalError):
        return psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice", autocommit=True,
                               options="-c sluice.reuse_partial_results=off")
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as data, contextlib.ExitStack() as stack:
        def start_process(*command: str) -> None:
            process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)

        ids = np.arange(ROW_COUNT)
        (data / "events").mkdir()
        for index in range(FILE_COUNT):
            pq.write_table(pa.table({"tenant_id": ids % 100, "amount": ids % 1000}), data / "events" / f"{index}.parquet")
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        # `sluice node` stays in this session, and so in the scheduling group of the busy loops.
        start_process(SLUICE, "node", f"--data={data}", f"--state-directory={data}/.state", "--threads=1", "--memory=128MB",
                      "--disk-cache-size=0", f"--pg-port={BASE_PORT}", f"--http-port={BASE_PORT + 5}", f"--internal-port={BASE_PORT + 10}")
        assert wait_until(try_connect, 120), "the node did not start"
        connection = stack.enter_context(try_connect())
        for _ in range(3):
            start_time = time.monotonic()
            connection.execute("SELECT sum(amount) FROM events").fetchall()
        scan_count = math.ceil(IDLE_SECONDS / (time.monotonic() - start_time))
        for _ in range(0 if IS_CONTROL else 2):
            start_process(sys.executable, "-c", "while True: pass")
        connection.execute("SET statement_timeout = '30s'")
        scans = " UNION ALL ".join(f"SELECT sum(amount + {index}) AS total FROM events" for index in range(scan_count))
        try:
            connection.execute(f"SELECT sum(total) FROM ({scans}) AS totals").fetchall()
        except psycopg.errors.QueryCanceled:
            return [f"no row within 30 s, with {scan_count=}"]
        return []


run_check(find_violations)
