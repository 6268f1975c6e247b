"""A cold node on one core answers the SSLRequests of 900 simultaneous connections within pgjdbc's timeout of 5 s.

Each client then completes its handshake, so that earlier handshakes compete with later requests. CONTROL=1 opens 8
connections.
"""

import contextlib
import os
import socket
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

CONNECTION_COUNT = 8 if IS_CONTROL else 900
SSL_REQUEST = struct.pack("!ii", 8, 80877103)
RESPONSE_TIMEOUT_SECONDS = 5


def measure_response_seconds(port: int, context: ssl.SSLContext, barrier: threading.Barrier) -> float:
    barrier.wait()
    with socket.create_connection(("127.0.0.1", port), timeout=120) as connection:
        connection.sendall(SSL_REQUEST)
        start = time.monotonic()
        response_seconds = float("inf")
        # On a busy machine, the node's own deadline for a login can close the connection.
        with contextlib.suppress(OSError):
            if connection.recv(1) == b"S":
                response_seconds = time.monotonic() - start
                context.wrap_socket(connection, server_hostname="localhost").close()
        return response_seconds


def open_connections(port: int, context: ssl.SSLContext) -> list[float]:
    barrier = threading.Barrier(CONNECTION_COUNT)
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        return list(pool.map(lambda _: measure_response_seconds(port, context, barrier), range(CONNECTION_COUNT)))


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data").mkdir()
        subprocess.run([SLUICE, "security", "init", "--security-directory", root / "secrets"], check=True, capture_output=True)
        context = ssl.create_default_context(cafile=root / "secrets" / "ca.crt")
        options = ["--workers", "0", "--threads", "1", "--memory", "512MB", "--security-directory", str(root / "secrets")]
        with Cluster(root / "data", *options) as cluster:
            pid = cluster.list_nodes()[0]["pid"]
            subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", str(max(os.sched_getaffinity(0))), str(pid)], check=True, capture_output=True)
            start = time.monotonic()
            durations = open_connections(cluster.pg_port, context)
            print(f"max_response_seconds={max(durations):.1f} total_seconds={time.monotonic() - start:.1f}")
            late_count = sum(duration > RESPONSE_TIMEOUT_SECONDS for duration in durations)
            return [f"late_count={late_count} of {CONNECTION_COUNT}, max_response_seconds={max(durations):.1f}"] if late_count else []


run_check(find_violations)
