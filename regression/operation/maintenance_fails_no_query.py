"""New certificates, a roll by domain, and an upgrade to another protocol version fail no query and keep the caches.

Like a pool, the client replaces its connection every few seconds. A roll restarts nothing while a node is down.
"""

import base64
import os
import re
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import SLUICE, Cluster, create_temp_directory, run_check, wait_until

TENANT_COUNT, ROWS_PER_TENANT = 100, 10_000
AMOUNTS = np.random.default_rng(1).integers(1 << 40, size=(TENANT_COUNT, ROWS_PER_TENANT))
# Without the optimizing compiler, workers are ready soon.
OPTIONS = ("--workers", "3", "--coordinators", "2", "--failure-domain", "a,b,c", "--threads", "1", "--memory", "256MB",
           "--java-options=-XX:TieredStopAtLevel=1")


def run_queries(cluster: Cluster, secrets: Path, stop_event: threading.Event) -> list[str]:
    violations, query_count = [], 0
    while not stop_event.is_set():
        with cluster.connect(host="localhost,localhost", port=f"{cluster.pg_port},{cluster.pg_port + 1}", sslmode="verify-full",
                             sslrootcert=secrets / "ca.crt", password=(secrets / "sluice.password").read_text().strip()) as connection:
            try:
                for tenant_id in range(TENANT_COUNT):
                    rows = connection.execute("SELECT sum(amount) FROM events WHERE tenant_id = %s", [tenant_id]).fetchall()
                    if rows != [(int(AMOUNTS[tenant_id].sum()),)]:
                        violations.append(f"tenant_id={tenant_id} rows={rows}")
                    query_count += 1
                    time.sleep(0.02)
            except psycopg.Error as error:
                violations.append(f"sqlstate={error.sqlstate} {error}")
    print(f"query_count={query_count}")
    return violations


def sum_source_bytes(cluster: Cluster, secrets: Path) -> float:
    credentials = base64.b64encode(b"sluice:" + (secrets / "sluice.password").read_bytes().strip()).decode()
    byte_count = 0.0
    for node in cluster.list_nodes("worker"):
        request = urllib.request.Request(f"https://localhost:{node['http_port']}/metrics", headers={"Authorization": f"Basic {credentials}"})
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=secrets / "ca.crt")) as response:
            byte_count += float(re.findall(r"^sluice_storage_read_bytes_total\S* (\S+)", response.read().decode(), re.MULTILINE)[0])
    return byte_count


def rotate_certificates(cluster: Cluster, secrets: Path, step: str) -> None:
    counts = {log: log.read_text().count("reloaded file") for log in cluster.state_directory.glob("*/node.log")}
    subprocess.run([SLUICE, "security", "rotate", step, "--security-directory", secrets], check=True)
    assert wait_until(lambda: all(log.read_text().count("reloaded file") > count for log, count in counts.items()), 60), step


def check_roll_stops(cluster: Cluster) -> list[str]:
    pids = [node["pid"] for node in cluster.list_nodes()]
    os.kill(pids[-1], signal.SIGKILL)
    try:
        output = cluster.run_command("roll")
    except RuntimeError as error:
        output = str(error)
    has_stopped = "worker-3 does not run" in output and pids == [node["pid"] for node in cluster.list_nodes()]
    return [] if has_stopped else [f"the roll continued without worker-3: {output}"]


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        file, secrets = root / "data" / "events" / "a.parquet", root / "secrets"
        file.parent.mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": np.arange(TENANT_COUNT).repeat(ROWS_PER_TENANT), "amount": AMOUNTS.ravel()}), file, row_group_size=50_000)
        subprocess.run([SLUICE, "security", "init", "--security-directory", secrets], check=True)
        stop_event, violations = threading.Event(), []
        with Cluster(root / "data", *OPTIONS, "--security-directory", str(secrets)) as cluster, ThreadPoolExecutor() as executor:
            client = executor.submit(run_queries, cluster, secrets, stop_event)
            try:
                for step in ("prepare", "activate", "finish"):
                    rotate_certificates(cluster, secrets, step)
                print(cluster.run_command("roll"))
                cluster.env["JAVA_TOOL_OPTIONS"] = "-Dsluice.protocol.version=1000"
                print(cluster.run_command("upgrade"))
                source_share = sum_source_bytes(cluster, secrets) / file.stat().st_size
                print(f"source_share={source_share:.3f}")
                violations += [f"the upgrade read source_share={source_share:.3f}"] if source_share > 0.05 else []
            finally:
                stop_event.set()
            return client.result() + violations + check_roll_stops(cluster)


run_check(find_violations)
