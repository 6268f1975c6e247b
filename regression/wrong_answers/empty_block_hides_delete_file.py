"""An Iceberg table honors its delete files, or gives an error, if a manifest has an Avro block of 0 objects before its entry.

No writer is known to emit such a block, so the script inserts it. CONTROL=1 leaves it out.
"""

import zlib
from pathlib import Path

import psycopg
import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from iceberg_commits import append_deletes, append_file, publish_metadata, write_file
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import ManifestContent, write_manifest_list

SYNC_MARKER_BYTES = 16


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        rows = pa.table({"tenant_id": [1, 2]}, pa.schema([pa.field("tenant_id", pa.int64(), metadata={"PARQUET:field_id": "1"})]))
        table = catalog.create_table("db.events", rows.schema, f"file://{directory}/data/events")
        append_file(table, write_file(directory / "rows.parquet", rows))
        append_deletes(table, directory / "deletes.parquet", rows.slice(1))
        snapshot = table.current_snapshot()
        manifests = snapshot.manifests(table.io)
        (manifest,) = (each for each in manifests if each.content == ManifestContent.DELETES)
        path = Path(manifest.manifest_path.removeprefix("file://"))
        content = path.read_bytes()
        marker = content[-SYNC_MARKER_BYTES:]
        sections = content.split(marker)  # The header, and one block for each entry.
        if not IS_CONTROL:
            compressed = zlib.compress(b"", wbits=-15)
            sections.insert(1, bytes([0, 2 * len(compressed)]) + compressed)
        manifest[1] = path.write_bytes(marker.join(sections))  # The manifest's length.
        Path(snapshot.manifest_list.removeprefix("file://")).unlink()
        with write_manifest_list(2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None,
                                 snapshot.sequence_number, "deflate") as writer:
            writer.add_manifests(manifests)
        (directory / "published/events/metadata").mkdir(parents=True)
        publish_metadata(table, directory / "published/events/metadata/v1.metadata.json", ["append", "delete"])
        with Cluster(directory / "published", "--workers", "1") as cluster:
            try:
                actual = cluster.run_query("SELECT count(*) FROM events")[0][0]
            except psycopg.Error as error:
                return [] if error.sqlstate == "58030" and not IS_CONTROL else [f"sqlstate={error.sqlstate} {error}"]
            return [] if actual == 1 else [f"expected=1 {actual=}"]


run_check(find_violations)
