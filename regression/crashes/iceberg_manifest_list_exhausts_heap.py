"""An Iceberg snapshot with a million manifests fails with 53200 on a node of 128 MB, and one with 20,000 is read.

The list repeats one manifest, which has only a deleted file. CONTROL=1 has few in both tables.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest_list

EXPECTED_BY_COUNT = {1000: 2, 2000: 2} if IS_CONTROL else {20_000: 2, 1_000_000: "53200"}
BLOCK_ENTRY_COUNT = 100
SYNC_MARKER_BYTES = 16


def write_table(catalog: SqlCatalog, directory: Path, manifest_count: int) -> None:
    rows = pa.table({"id": [1, 2]})
    table = catalog.create_table(f"db.events_{manifest_count}", rows.schema, f"file://{directory}/data/events_{manifest_count}")
    table.append(rows)
    table.delete()
    (unused,) = table.current_snapshot().manifests(table.io)
    table.append(rows)
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io)
    path = Path(snapshot.manifest_list.removeprefix("file://"))
    path.unlink()
    with write_manifest_list(2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None,
                             snapshot.sequence_number, "deflate") as writer:
        writer.add_manifests(manifests)
        writer.add_manifests([unused] * BLOCK_ENTRY_COUNT)
    # Each call has written an Avro block, which ends with the file's marker.
    content = path.read_bytes()
    marker = content[-SYNC_MARKER_BYTES:]
    path.write_bytes(content + (content.split(marker)[-2] + marker) * (manifest_count // BLOCK_ENTRY_COUNT - 1))


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        for manifest_count in EXPECTED_BY_COUNT:
            write_table(catalog, directory, manifest_count)
        violations = []
        try:
            with Cluster(directory / "data", "--workers", "0", "--memory", "128MB") as cluster:
                for manifest_count, expected in EXPECTED_BY_COUNT.items():
                    try:
                        actual = cluster.run_query(f"SELECT count(*) FROM events_{manifest_count}")[0][0]
                    except psycopg.Error as error:
                        actual = error.sqlstate
                    if actual != expected:
                        violations.append(f"manifest_count={manifest_count}: expected={expected} actual={actual}")
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the node ended with OutOfMemoryError"]
        return violations


run_check(find_violations)
