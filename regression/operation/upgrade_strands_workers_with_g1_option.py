"""`cluster upgrade` stops no node if the JVM would reject the options of its successor.

The saved `--java-options` select G1, which conflicts with the collector that this release adds. CONTROL=1 leaves them out.
"""

import contextlib
import json

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2]}), data / "events/a.parquet")
        with Cluster(data, "--coordinators", "2", "--threads", "1", "--memory", "600MB") as cluster:
            definition_file = cluster.state_directory / "cluster.json"
            definitions = json.loads(definition_file.read_text())
            for definition in definitions:
                definition["arguments"] += [] if IS_CONTROL else ["--java-options=-XX:+UseG1GC"]
            definition_file.write_text(json.dumps(definitions))
            with contextlib.suppress(RuntimeError):
                cluster.run_command("upgrade")
            stopped_ids = [node["node_id"] for node in cluster.list_nodes() if not node["running"]]
            return [f"after the upgrade: {stopped_ids=}"] if stopped_ids else []


run_check(find_violations)
