"""Clients that have stopped reading delay a node's exit only by --stalled-drain-timeout.

The worker's result exceeds the coordinator's spool. CONTROL=1 closes the clients first.
"""

import contextlib
import http.client
import json
import os
import signal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

LARGE_QUERY = "SELECT event_id, repeat(event_id::text, 400) FROM events"
EXIT_TIMEOUT_SECONDS = 45


def has_exited(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "\nState:\tZ" in Path(f"/proc/{pid}/status").read_text()
    return True


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"event_id": range(1_000_000)}), data / "events" / "a.parquet")
        options = ("--workers", "2", "--memory", "256MB", "--stalled-drain-timeout", "3s", "--max-spill-size", "40MB")
        with Cluster(data, *options) as cluster, contextlib.ExitStack() as clients:
            coordinator = cluster.list_nodes("coordinator")[0]
            copy_connection, cursor_connection = (
                clients.enter_context(contextlib.closing(cluster.connect())) for _ in range(2))
            copy_connection.pgconn.send_query(f"COPY ({LARGE_QUERY}) TO STDOUT".encode())
            cursor_connection.execute(f"BEGIN; DECLARE result CURSOR FOR {LARGE_QUERY}; FETCH 10 FROM result")
            http_connection = clients.enter_context(
                contextlib.closing(http.client.HTTPConnection("127.0.0.1", coordinator["http_port"])))
            http_connection.request("POST", "/v1/query", json.dumps({"sql": LARGE_QUERY}))
            response = clients.enter_context(http_connection.getresponse())
            response.read(100_000)
            if IS_CONTROL:
                clients.close()
            for nodes in (cluster.list_nodes("worker"), [coordinator]):
                for node in nodes:
                    os.kill(node["pid"], signal.SIGTERM)
                if not wait_until(lambda nodes=nodes: all(has_exited(node["pid"]) for node in nodes), EXIT_TIMEOUT_SECONDS):
                    violations.append(f"a node of role={nodes[0]['role']} still ran {EXIT_TIMEOUT_SECONDS} s after SIGTERM")
    return violations


run_check(find_violations)
