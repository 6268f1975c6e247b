"""`cluster restart` stops no node whose successor cannot open the file of its `-Xlog` option.

CONTROL=1 keeps the directory of that file.
"""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2]}), root / "data/events/a.parquet")
        (root / "logs").mkdir()
        option = f"-Xlog:gc:file={root}/logs/gc.log"
        with Cluster(root / "data", "--workers", "1", "--threads", "1", "--memory", "256MB", f"--java-options={option}") as cluster:
            if not IS_CONTROL:
                shutil.rmtree(root / "logs")
            try:
                cluster.run_command("restart", "--node", "coordinator-1")
            except RuntimeError as error:
                print(str(error)[-400:])
            return [f"node_id={node['node_id']} was stopped and cannot start" for node in cluster.list_nodes() if not node["running"]]


run_check(find_violations)
