"""`cluster upgrade` stops no worker if the new coordinators would refuse a view. CONTROL=1 keeps the view valid."""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data/events").mkdir(parents=True)
        (root / "views").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2]}), root / "data/events/a.parquet")
        (root / "views/total.sql").write_text("SELECT count(*) FROM events")
        with Cluster(root / "data", "--coordinators", "2", "--threads", "1", "--memory", "256MB", "--views", str(root / "views")) as cluster:
            nodes = cluster.list_nodes()
            if not IS_CONTROL:
                (root / "views/total.sql").write_text("SELECT count(* FROM events")
            try:
                cluster.run_command("upgrade")
            except RuntimeError as error:
                assert "total.sql" in str(error), error
                return [*(f"the refused upgrade has restarted node_id={node['node_id']}" for node in cluster.list_nodes() if node not in nodes),
                        *(f"the refused upgrade has left {path=}" for path in cluster.state_directory.rglob("upgrad*"))]
            return [] if IS_CONTROL else ["the upgrade has accepted the view"]


run_check(find_violations)
