"""The text id of a tenant whose partition directory was deleted leaves the heap of each node. No statement names that tenant.

CONTROL=1 never creates the directory.
"""

import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from heap_probe import has_live_text

DELETED_TENANT = "deleted-customer-7f3a91"
ERASURE_SECONDS = 27


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        directories = [data / "events" / f"tenant_id={tenant}" for tenant in ("kept", DELETED_TENANT)]
        for directory in directories[:1] if IS_CONTROL else directories:
            directory.mkdir(parents=True)
            pq.write_table(pa.table({"amount": range(20_000)}), directory / "a.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB", "--refresh-interval", "500ms") as cluster:
            cluster.run_query("SELECT sum(amount) FROM events")
            if not IS_CONTROL:
                shutil.rmtree(directories[1])
            time.sleep(ERASURE_SECONDS)
            return [f"node_id={node['node_id']} has the deleted tenant's id in its live heap {ERASURE_SECONDS} s after the deletion"
                    for node in cluster.list_nodes() if has_live_text(node["pid"], DELETED_TENANT)]


run_check(find_violations)
