"""A burst of `/v1/status` requests must not end a coordinator.

Trigger: after 700 ASCII statements of 8 kB, 80 clients request `/v1/status?limit=1000`, of 10 MB each, at once, and read it after 5 s.
Promises: B10, B11, M27.
Expected: replies or closed connections, and both nodes keep running.
Cause: a connection whose reply does not fit is closed, and `SocketWriter.dropOutput` released its reservation but kept
`buffer`. That stayed reachable until the event loop had run the queued replies of the other connections, each of which did the same.
CONTROL=1 sends the same requests 0.5 s apart.
"""

import contextlib
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "80"))
PATH = os.environ.get("REQUEST_PATH", "/v1/status?limit=1000")
READ_DELAY_SECONDS = int(os.environ.get("READ_DELAY_SECONDS", "5"))
COORDINATOR_COUNT = int(os.environ.get("COORDINATOR_COUNT", "1"))
TEXT = "x" * 8200


def fill_history(cluster: Cluster, coordinator_index: int) -> None:
    with cluster.connect(coordinator_index) as connection:
        for index in range(256):
            connection.execute(f"SELECT {index} /* {TEXT} */")
            for type_name in ("integer", "date"):
                with contextlib.suppress(psycopg.DataError):
                    connection.execute(f"SELECT '{index}{TEXT}'::{type_name}")


def request_status(port: int, client_index: int) -> None:
    time.sleep(0.5 * client_index if IS_CONTROL else 0)
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), timeout=60) as client:
        client.sendall(f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
        time.sleep(READ_DELAY_SECONDS)
        while client.recv(1 << 20):
            pass


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1]}), data / "events/0.parquet")
        with Cluster(data, "--workers", "1", "--coordinators", str(COORDINATOR_COUNT), "--memory", MEMORY) as cluster:
            fill_history(cluster, COORDINATOR_COUNT - 1)
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                list(executor.map(request_status, [cluster.http_port] * CLIENT_COUNT, range(CLIENT_COUNT)))
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
