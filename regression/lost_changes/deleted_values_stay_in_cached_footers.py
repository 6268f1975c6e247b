"""The bounds in a deleted file's footer, which are all its values, leave the heap of each node.

CONTROL=1 writes no statistics for the column `email`.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from heap_probe import has_live_text

DELETED_EMAIL = "deleted-customer-7f3a91@example.com"
RETENTION_SECONDS, ERASURE_TIMEOUT_SECONDS = 15, 35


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
            wait_until(lambda: not any(has_live_text(node["pid"], DELETED_EMAIL) for node in nodes), ERASURE_TIMEOUT_SECONDS - RETENTION_SECONDS)
            return [f"node_id={node['node_id']} has the deleted email in its live heap {ERASURE_TIMEOUT_SECONDS} s after the deletion"
                    for node in nodes if has_live_text(node["pid"], DELETED_EMAIL)]


run_check(find_violations)
