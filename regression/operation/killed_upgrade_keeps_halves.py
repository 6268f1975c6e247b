"""A `cluster upgrade` that is killed before it restarts a node does not leave its halves in place of the failure domains.

CONTROL=1 lets the command finish.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from upgrades import OPTIONS, SUM_SQL, start_upgrade

RECOVERY_TIMEOUT_SECONDS = 10


def list_halved_nodes(cluster: Cluster) -> list[str]:
    return sorted(path.parent.name for path in cluster.state_directory.glob("*/upgrade-half"))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS) as cluster:
            assert cluster.run_query(SUM_SQL) == [(30,)]
            with start_upgrade(cluster, {}) as process:
                has_halves = wait_until(lambda: list_halved_nodes(cluster), 60)
                if not IS_CONTROL:
                    process.kill()
            assert has_halves, "the command has written no upgrade-half"
            wait_until(lambda: not list_halved_nodes(cluster), RECOVERY_TIMEOUT_SECONDS)
            node_ids = list_halved_nodes(cluster)
            return [f"the halves remain: {node_ids=}"] if node_ids else []


run_check(find_violations)
