"""An Iceberg table with long partition values is read or refused with 53200, and does not end its coordinator.

CONTROL=1 has the same files without partitions.
"""

import os
import zlib
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import ManifestFile, write_manifest_list

MEMORY = os.environ.get("MEMORY", "128MB")
FILE_COUNT = int(os.environ.get("FILE_COUNT", "25000"))
PARTITION_COLUMNS = [] if IS_CONTROL else ["tenant_id", "app_id", "region", "event_type", "year", "month", "day", "hour"]
APP_ID = "a" * int(os.environ.get("VALUE_LENGTH", "2000"))
MANIFEST_FILE_COUNT = 5000
BLOCK_ENTRY_COUNT = 100
SYNC_MARKER_BYTES = 16
TENANT = b"0b1f6c52-9d3e-4c1d-8a77-5e2b9c000000"


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def write_tables(directory: Path) -> None:
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("db")
    rows = pa.table({"tenant_id": [TENANT.decode()], "app_id": [APP_ID], "region": ["eu-west-1"], "event_type": ["page_view"],
                     "year": [2026], "month": [12], "day": [24], "hour": [7], "amount": [1]})
    table = catalog.create_table("db.large", rows.schema, f"file://{directory}/data/large")
    with table.update_spec() as update:
        for name in PARTITION_COLUMNS:
            update.add_identity(name)
    pq.write_table(rows, directory / "part-000000.parquet", store_schema=False)
    table.add_files([f"file://{directory}/part-000000.parquet"])
    file_content = (directory / "part-000000.parquet").read_bytes()
    snapshot = table.current_snapshot()
    (template,) = snapshot.manifests(table.io)
    content = Path(template.manifest_path.removeprefix("file://")).read_bytes()
    marker = content[-SYNC_MARKER_BYTES:]
    header, block, _ = content.split(marker)
    entry = zlib.decompress(block[next(offset for offset in range(1, len(block)) if block[offset] < 128) + 1:], wbits=-15)

    def write_file(index: int) -> bytes:
        """Returns the file's manifest entry. Consecutive files have different tenants."""
        tenant = TENANT.replace(b"000000", b"%06d" % (index % MANIFEST_FILE_COUNT))
        if index < MANIFEST_FILE_COUNT:
            (directory / f"part-{index:06}.parquet").write_bytes(file_content.replace(TENANT, tenant))
        else:
            os.link(directory / f"part-{index % MANIFEST_FILE_COUNT:06}.parquet", directory / f"part-{index:06}.parquet")
        return entry.replace(b"part-000000", b"part-%06d" % index).replace(TENANT, tenant)

    manifests = []
    for manifest_start in range(0, FILE_COUNT, MANIFEST_FILE_COUNT):
        output = header + marker
        for start in range(manifest_start, manifest_start + MANIFEST_FILE_COUNT, BLOCK_ENTRY_COUNT):
            block = zlib.compress(b"".join(map(write_file, range(start, start + BLOCK_ENTRY_COUNT))), wbits=-15)
            output += encode_varint(2 * BLOCK_ENTRY_COUNT) + encode_varint(2 * len(block)) + block + marker
        path = directory / f"data/large/metadata/m{manifest_start}.avro"
        path.write_bytes(output)
        manifest = ManifestFile(*template._data)
        # Location, length, added files, added rows and partition summaries.
        manifest[0], manifest[1], manifest[7], manifest[10], manifest[13] = f"file://{path}", len(output), MANIFEST_FILE_COUNT, MANIFEST_FILE_COUNT, None
        manifests.append(manifest)
    Path(snapshot.manifest_list.removeprefix("file://")).unlink()
    with write_manifest_list(2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None,
                             snapshot.sequence_number, "deflate") as writer:
        writer.add_manifests(manifests)
    (directory / "data/events").mkdir()
    pq.write_table(pa.table({"tenant_id": [1, 2]}), directory / "data/events/0.parquet")


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        write_tables(directory)
        try:
            with Cluster(directory / "data", "--workers", "1", "--coordinator-memory", MEMORY) as cluster:
                actual = cluster.run_query("SELECT count(*) FROM events")
                violations = [] if actual == [(2,)] else [f"expected=2 {actual=}"]
                try:
                    actual = cluster.run_query("SELECT count(*) FROM large")
                    violations += [] if actual == [(FILE_COUNT,)] else [f"expected={FILE_COUNT} {actual=}"]
                except psycopg.Error as error:
                    print(error)
                    violations += [] if error.sqlstate == "53200" and not IS_CONTROL else [f"sqlstate={error.sqlstate}: {error}"]
                return violations + [f"node_id={path.parent.name} has had an OutOfMemoryError"
                        for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
