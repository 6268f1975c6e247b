"""Checks that each node's live heap stays within its reservations for wide values, wide tables, stalled clients and full sessions.

Each scenario leaves queries or sessions waiting for their clients. Once the reservations are steady, a node's live heap may exceed
its idle heap and its reserved bytes only by the slack of docs/memory.md. The nodes have heap regions of 4 MB, and the values
are just above half of one. CONTROL=1 has short values and few columns.
"""

import contextlib
import io
import select
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from heap_probe import measure_live_heap, sum_metrics

SLACK_BYTES = 16 << 20
VALUE_LENGTH = 3200 if IS_CONTROL else 2_200_000
COLUMN_COUNT = 10 if IS_CONTROL else 500
SCHEMA_COUNT = 1500
CLIENT_COUNT = 30
WIDE_ROWS = f"""WITH wide AS (SELECT id, repeat(md5(id::text), {VALUE_LENGTH // 32}) AS a, repeat(md5((id % 5)::text), {VALUE_LENGTH // 32}) AS b
    FROM events WHERE id < 16)"""
Scenario = Callable[[Cluster, contextlib.ExitStack], None]


def write_tables(data: Path) -> None:
    for name in ("events", "attachments", "metrics", "_staged"):
        (data / name).mkdir()
    pq.write_table(pa.table({"id": range(10_000)}), data / "events" / "a.parquet")
    pq.write_table(pa.table({"bodies": [["x" * (VALUE_LENGTH // 20)]] * 500}), data / "attachments" / "a.parquet")
    pq.write_table(pa.table({f"c{index}": range(6000) for index in range(COLUMN_COUNT)}), data / "metrics" / "a.parquet",
                   row_group_size=3000, compression="zstd")
    template = io.BytesIO()
    names = [f"c{index}" for index in range(COLUMN_COUNT)] + ["option_a00", "option_b00"]
    pq.write_table(pa.table({name: [1] for name in names}), template, store_schema=False, use_dictionary=False, write_statistics=False)
    for index in range(SCHEMA_COUNT):
        content = template.getvalue().replace(b"option_a00", b"option_a%02d" % (index // 40))
        (data / "_staged" / f"{index}.parquet").write_bytes(content.replace(b"option_b00", b"option_b%02d" % (index % 40)))


def open_session(cluster: Cluster, stack: contextlib.ExitStack) -> psycopg.Connection:
    return stack.enter_context(contextlib.closing(cluster.connect(options="-c sluice.partition_count=4", prepare_threshold=None)))


def create_cursor_scenario(sql: str) -> Scenario:
    def open_cursor(cluster: Cluster, stack: contextlib.ExitStack) -> None:
        open_session(cluster, stack).execute(f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH 1 FROM c")
    return open_cursor


def start_stalled_clients(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    for _ in range(CLIENT_COUNT):
        connection = open_session(cluster, stack)
        connection.pgconn.send_query(f"SELECT repeat('x', {VALUE_LENGTH} + id::int) FROM events WHERE id < 4".encode())
        select.select([connection.pgconn.socket], [], [], 1)


def fill_sessions(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    for _ in range(CLIENT_COUNT):
        connection = open_session(cluster, stack)
        connection.execute("BEGIN")
        connection.execute("SELECT length(%s)", ["x" * VALUE_LENGTH])


def add_schemas(cluster: Cluster, data: Path) -> None:
    (data / "_staged").rename(data / "schemas")
    if not wait_until(lambda: any("schemas" in row and SCHEMA_COUNT in row for row in cluster.run_query("SELECT * FROM system.tables")), 300):
        raise TimeoutError("table schemas has not been listed")


def list_scenarios(data: Path) -> dict[str, Scenario]:
    return {
        "stalled clients": start_stalled_clients,
        "full sessions": fill_sessions,
        "wide values, DISTINCT": create_cursor_scenario(f"{WIDE_ROWS} SELECT DISTINCT a, b FROM wide"),
        "wide values, join": create_cursor_scenario(f"{WIDE_ROWS} SELECT x.a, y.b FROM wide x JOIN wide y ON x.a = y.a"),
        "wide values, window": create_cursor_scenario(f"{WIDE_ROWS} SELECT a, lag(b) OVER (PARTITION BY id % 3 ORDER BY a) FROM wide"),
        "wide values, scan": create_cursor_scenario("SELECT * FROM attachments"),
        "wide table, sort": create_cursor_scenario("SELECT * FROM metrics ORDER BY c1 DESC"),
        "wide table, schemas": lambda cluster, _: add_schemas(cluster, data),
    }


def read_reserved_bytes(node: dict[str, Any]) -> float:
    return sum_metrics(node["http_port"], "sluice_memory_used_bytes", "sluice_client_session_bytes")


def measure_unreserved_bytes(node: dict[str, Any]) -> float:
    """Repeats the measurement until the reservations are the same before and after it."""
    for _ in range(60):
        reserved_bytes = read_reserved_bytes(node)
        heap_bytes = measure_live_heap(node["pid"], includes_fillers=True)
        if read_reserved_bytes(node) == reserved_bytes:
            return heap_bytes - reserved_bytes
        time.sleep(0.5)
    raise TimeoutError(f"the reservations of {node['node_id']} keep changing")


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        write_tables(data)
        # Without dead objects in place, the only fillers are those behind large arrays.
        with Cluster(data, "--memory", "768MB", "--max-spill-size", "1GB", "--java-options=-XX:MarkSweepDeadRatio=0") as cluster:
            nodes = cluster.list_nodes()
            with contextlib.ExitStack() as stack:
                open_session(cluster, stack).execute("SELECT count(DISTINCT id) FROM events")
            idle_bytes = [measure_unreserved_bytes(node) for node in nodes]
            for name, start_scenario in list_scenarios(data).items():
                with contextlib.ExitStack() as stack:
                    start_scenario(cluster, stack)
                    time.sleep(1)
                    for node, node_idle_bytes in zip(nodes, idle_bytes):
                        gap_bytes = measure_unreserved_bytes(node) - node_idle_bytes
                        summary = f"{name}: node_id={node['node_id']} unreserved_bytes={gap_bytes:.0f}"
                        print(summary, flush=True)
                        if gap_bytes > SLACK_BYTES:
                            violations.append(summary)
    return violations


run_check(find_violations)
