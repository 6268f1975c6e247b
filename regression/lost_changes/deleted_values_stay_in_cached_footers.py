"""The bounds in a deleted file's footer, which are all its values, leave the heap of each node.

CONTROL=1 writes no statistics for the column `email`.
"""

import os
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

DELETED_EMAIL = "deleted-customer-7f3a91@example.com"
RETENTION_SECONDS, ERASURE_TIMEOUT_SECONDS = 15, 35


def has_deleted_email(process_id: int) -> bool:
    jcmd = Path(os.environ["JAVA_HOME"], "bin", "jcmd") if "JAVA_HOME" in os.environ else "jcmd"
    with create_temp_directory() as directory:
        dump_path = directory / "node.hprof"
        subprocess.run([jcmd, str(process_id), "GC.heap_dump", dump_path], capture_output=True, check=True, timeout=120)
        return DELETED_EMAIL.encode() in dump_path.read_bytes()


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "customers").mkdir()
        for file_name, email in (("kept", "kept@example.com"), ("deleted", DELETED_EMAIL)):
            pq.write_table(pa.table({"tenant_id": [1], "email": [email]}), data / "customers" / f"{file_name}.parquet",
                           write_statistics=["tenant_id"] if IS_CONTROL else True)
        with Cluster(data, "--workers", "1", "--memory", "256MB", "--refresh-interval", "500ms") as cluster:
            nodes = cluster.list_nodes()
            cluster.run_query("SELECT max(length(email)) FROM customers WHERE tenant_id = 1")
            (data / "customers" / "deleted.parquet").unlink()
            time.sleep(RETENTION_SECONDS)
            wait_until(lambda: not any(has_deleted_email(node["pid"]) for node in nodes), ERASURE_TIMEOUT_SECONDS - RETENTION_SECONDS)
            return [f"node_id={node['node_id']} has the deleted email in its live heap {ERASURE_TIMEOUT_SECONDS} s after the deletion"
                    for node in nodes if has_deleted_email(node["pid"])]


run_check(find_violations)
