"""A node of 256 MB reads an Iceberg table with 86,400 snapshots, whose metadata file has 55 MB.

The script adds copies of one snapshot instead of committing that often. CONTROL=1 keeps 100.
"""

import json
import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

SNAPSHOT_COUNT = 100 if IS_CONTROL else int(os.environ.get("SNAPSHOT_COUNT", "86400"))
TABLE_COUNT = int(os.environ.get("TABLE_COUNT", "1"))
MEMORY = os.environ.get("MEMORY", "256MB")


def extend_history(metadata: dict) -> None:
    first = metadata["snapshots"][0]
    for index in range(1, SNAPSHOT_COUNT):
        snapshot_id, timestamp = 10**18 + index, first["timestamp-ms"] + index
        metadata["snapshots"].append(first | {"snapshot-id": snapshot_id, "parent-snapshot-id": metadata["current-snapshot-id"],
                                              "sequence-number": index + 1, "timestamp-ms": timestamp})
        metadata["snapshot-log"].append({"snapshot-id": snapshot_id, "timestamp-ms": timestamp})
        metadata.update({"current-snapshot-id": snapshot_id, "last-sequence-number": index + 1, "last-updated-ms": timestamp})
    metadata["refs"]["main"]["snapshot-id"] = metadata["current-snapshot-id"]


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        rows = pa.table({"id": [1, 2]})
        (directory / "data" / "users").mkdir(parents=True)
        pq.write_table(rows, directory / "data" / "users" / "a.parquet")
        for index in range(TABLE_COUNT):
            table = catalog.create_table(f"db.events_{index}", rows.schema, f"file://{directory}/data/events_{index}")
            table.append(rows)
            metadata = json.loads(table.metadata.model_dump_json())
            extend_history(metadata)
            (directory / f"{index}.json").write_text(json.dumps(metadata, separators=(",", ":")))
        print(f"table_count={TABLE_COUNT} snapshot_count={SNAPSHOT_COUNT} metadata_bytes={(directory / '0.json').stat().st_size}")
        with Cluster(directory / "data", "--workers", "0", "--memory", MEMORY) as cluster:
            for index in range(TABLE_COUNT):
                (directory / f"{index}.json").rename(directory / "data" / f"events_{index}" / "metadata" / "00002-a.metadata.json")

            def is_node_down() -> bool:
                try:
                    return cluster.run_query("SELECT count(*) FROM users") != [(2,)]
                except psycopg.OperationalError:
                    return True

            if not wait_until(is_node_down, 20):
                rows = cluster.run_query("SELECT count(*) FROM events_0")
                return [] if rows == [(2,)] else [f"count(*): expected=2 actual={rows}"]
            log_lines = next(cluster.state_directory.glob("*/node.log")).read_text().splitlines()
            return [f"the node ended: {log_lines[-1][:200]}"]


run_check(find_violations)
