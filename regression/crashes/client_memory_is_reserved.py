"""Checks that a coordinator's live heap stays within its reservations while one tenant's clients hold all that they can.

Each scenario opens connections that stop reading or keep session state. Afterwards the live heap may exceed the idle heap and the
reserved bytes only by the documented slack, and another tenant's queries must succeed. SCALE multiplies the connections.
CONTROL=1 opens one connection for each scenario.
"""

import contextlib
import json
import os
import resource
import select
import socket
import time
from collections.abc import Callable

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from heap_probe import measure_live_heap, sum_metrics

SCALE = int(os.environ.get("SCALE", "1"))
FIXED_SLACK_BYTES = 10 << 20
CONNECTION_SLACK_BYTES = 16 << 10
RESERVATION_METRICS = ("sluice_query_memory_bytes", "sluice_client_session_bytes")
LARGE_ROW = "SELECT string_agg(note, '') FROM events"
Scenario = Callable[[Cluster, contextlib.ExitStack], None]


def open_session(cluster: Cluster, stack: contextlib.ExitStack) -> psycopg.Connection:
    return stack.enter_context(contextlib.closing(cluster.connect(options="-c sluice.tenant=1", prepare_threshold=None)))


def create_stalled_client(sql: str) -> Scenario:
    def start_client(cluster: Cluster, stack: contextlib.ExitStack) -> None:
        connection = open_session(cluster, stack)
        connection.pgconn.send_query(sql.encode())
        select.select([connection.pgconn.socket], [], [], 0.1)
    return start_client


def start_stalled_http_client(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    body = json.dumps({"sql": LARGE_ROW, "settings": {"sluice.tenant": 1}})
    client = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.http_port)))
    client.sendall(f"POST /v1/query HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    select.select([client], [], [], 0.1)


def create_idle_client(sql: str, parameters: list[str] | None = None) -> Scenario:
    def start_client(cluster: Cluster, stack: contextlib.ExitStack) -> None:
        connection = open_session(cluster, stack)
        connection.execute("BEGIN")
        connection.execute(sql, parameters)
    return start_client


SCENARIOS: dict[str, tuple[int, Scenario]] = {
    "large rows": (30, create_stalled_client(LARGE_ROW)),
    "large rows over HTTP": (30, start_stalled_http_client),
    "large rows of COPY": (30, create_stalled_client(f"COPY ({LARGE_ROW}) TO STDOUT")),
    "long results": (100, create_stalled_client("SELECT note FROM events")),
    "cursors": (300, create_idle_client("DECLARE export CURSOR FOR SELECT note FROM events LIMIT 800; FETCH export")),
    "small cursors": (20, create_idle_client("".join(
        f"DECLARE c{index} CURSOR FOR SELECT note FROM events LIMIT 2; FETCH c{index};" for index in range(100)))),
    "parameters": (30, create_idle_client("SELECT length(%s)", ["x" * 2_000_000])),
    "savepoints": (30, create_idle_client(f"SAVEPOINT {'s' * 1_000_000}")),
    "settings": (200, create_idle_client("".join(f"SET app.key{index} = '{'€' * 1000}';" for index in range(80)))),
}


def find_violations() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        table = pa.table({"tenant_id": [1] * 20_000 + [2] * 100, "note": [f"{index:0100}" for index in range(20_100)]})
        pq.write_table(table, data / "events" / "a.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB", "--coordinator-memory", "256MB") as cluster:
            pid = cluster.list_nodes("coordinator")[0]["pid"]
            other = cluster.connect(options="-c sluice.tenant=2")
            other.execute("SELECT note FROM events")
            idle_bytes = measure_live_heap(pid)
            for name, (default_count, start_client) in SCENARIOS.items():
                connection_count = 1 if IS_CONTROL else default_count * SCALE
                refusal_count = 0
                with contextlib.ExitStack() as stack:
                    for _ in range(connection_count):
                        try:
                            start_client(cluster, stack)
                        except (psycopg.errors.InsufficientResources, psycopg.errors.OutOfMemory):
                            refusal_count += 1
                    time.sleep(0.5)
                    reserved_bytes = sum_metrics(cluster.http_port, *RESERVATION_METRICS)
                    heap_bytes = measure_live_heap(pid) - idle_bytes
                    reserved_bytes = max(reserved_bytes, sum_metrics(cluster.http_port, *RESERVATION_METRICS))
                    summary = f"{name}: heap_bytes={heap_bytes} reserved_bytes={reserved_bytes:.0f} refusal_count={refusal_count}"
                    print(summary, flush=True)
                    if heap_bytes > reserved_bytes + FIXED_SLACK_BYTES + connection_count * CONNECTION_SLACK_BYTES:
                        return [summary]
                    if len(other.execute("SELECT note FROM events", prepare=True).fetchall()) != 100:
                        violations.append(f"{name}: the other tenant's result is incomplete")
    return violations


run_check(find_violations)
