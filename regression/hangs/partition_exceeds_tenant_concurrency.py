"""--tenant-concurrency holds while a partition leaves each of two coordinators with one of two workers.

CONTROL=1 adds no firewall rule. The script needs root, and runs in a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

EVICTION_SECONDS = 15
SLOT_TIMEOUT_SECONDS = 10


def list_connections(nodes: list[dict[str, Any]]) -> set[tuple[str, str]]:
    """Returns the local and remote ports of the established connections of `nodes`."""
    output = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True).stdout
    pids = {str(node["pid"]) for node in nodes}
    return {(local, remote) for local, remote, pid in re.findall(r":(\d+) +\S+:(\d+) .*pid=(\d+)", output) if pid in pids}


def partition_nodes(nodes: list[dict[str, Any]]) -> None:
    """Drops the connections between the nodes with the suffixes 1 and 2, and all new internal ones."""
    first, second = (list_connections([node for node in nodes if node["node_id"].endswith(suffix)]) for suffix in "12")
    port_pairs = ", ".join(f"{local} . {remote}, {remote} . {local}" for local, remote in first if (remote, local) in second)
    internal_ports = ", ".join(str(node["internal_port"]) for node in nodes)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet faults {{
        chain input {{
            type filter hook input priority 0;
            tcp sport . tcp dport {{ {port_pairs} }} drop
            tcp dport {{ {internal_ports} }} tcp flags syn drop
        }}
    }}""")


def find_violations() -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"amount": range(1000)}), data / "events" / "a.parquet")
        with (Cluster(data, "--coordinators", "2", "--threads", "1", "--memory", "256MB", "--tenant-concurrency", "acme=1") as cluster,
              cluster.connect(0, user="acme", autocommit=False) as first, first.cursor("slot_holder") as cursor,
              cluster.connect(1, user="acme") as second):
            second.execute("SELECT sum(amount) FROM events")
            if not IS_CONTROL:
                partition_nodes(cluster.list_nodes())
                time.sleep(EVICTION_SECONDS)
            cursor.execute("SELECT amount + n FROM events, generate_series(1, 1000000) n")
            cursor.fetchone()
            second.execute(f"SET statement_timeout = '{SLOT_TIMEOUT_SECONDS}s'")
            try:
                second.execute("SELECT max(amount) FROM events")
            except psycopg.errors.QueryCanceled:
                return []
            return ["query_count=2 ran with tenant_concurrency=1"]


if os.environ.get("HAS_OWN_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NAMESPACE": "1"})
run_check(find_violations)
