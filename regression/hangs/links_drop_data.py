"""A query ends within 30 s if the connections between workers open, but then lose every packet with data.

Small packets pass, as behind a link with too small an MTU. The query may fail with a retryable error.
CONTROL=1 adds no firewall rule. The script needs root, and runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, Cluster, create_temp_directory, run_check

WORKER_COUNT = 5
ROW_COUNT = 100_000


def find_violations() -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with create_temp_directory() as data:
        (data / "events").mkdir()
        table = pa.table({"tenant_id": [index % 300 for index in range(ROW_COUNT)], "amount": range(ROW_COUNT)})
        pq.write_table(table, data / "events" / "a.parquet")
        with Cluster(data, "--workers", str(WORKER_COUNT), "--threads", "1", "--memory", "128MB",
                     "--rows-per-partition", "5000") as cluster, cluster.connect() as connection:
            # One partition needs no link. It loads the classes, whose time must not count.
            connection.execute("SET sluice.partition_count = 1")
            expected_sum = connection.execute("SELECT sum(amount) FROM events").fetchall()
            connection.execute("SET sluice.partition_count = 0")
            if not IS_CONTROL:
                ports = ", ".join(str(BASE_PORT + 16 + 2 * index) for index in range(WORKER_COUNT))
                subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet faults {{
                    chain input {{
                        type filter hook input priority 0;
                        tcp dport {{ {ports} }} meta length gt 80 drop
                    }}
                }}""")
            start = time.monotonic()
            try:
                outcome = connection.execute("SELECT sum(amount) FROM events").fetchall()
            except psycopg.Error as error:
                outcome = error.sqlstate
            seconds = time.monotonic() - start
            print(f"seconds={seconds:.1f} outcome={outcome}")
            return [] if seconds < 30 and outcome in (expected_sum, "08006") else [f"seconds={seconds:.1f} outcome={outcome}"]


if os.environ.get("HAS_OWN_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NAMESPACE": "1"})
run_check(find_violations)
