"""Five damaged bytes in one Iceberg manifest must fail only that table.

Trigger: the size of the first Avro block reads 400 MB, in a file of a few kB. TARGET=list damages the manifest list instead.
Promises: B11, T8, T14.
Expected: an error for the damaged table, while the other one stays readable.
Cause: `StoreFileIo.readAvroFile` checked only the last sync marker, and Avro's `DataFileStream` allocates the size that a block declares,
up to 2 GB. Each coordinator ended at its refresh, without a query, and again at each start.
CONTROL=1 declares a size of 400 kB, which is as wrong.
"""

import os
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog

MEMORY = os.environ.get("MEMORY", "256MB")
DAMAGES_LIST = os.environ.get("TARGET") == "list"
BLOCK_BYTES = 400_000 if IS_CONTROL else int(os.environ.get("BLOCK_BYTES", "400000000"))
SYNC_MARKER_BYTES = 16


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def write_tables(directory: Path) -> None:
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("db")
    rows = pa.table({"tenant_id": [1, 2]})
    table = catalog.create_table("db.damaged", rows.schema, f"file://{directory}/data/damaged")
    table.append(rows)
    snapshot = table.current_snapshot()
    path = Path((snapshot.manifest_list if DAMAGES_LIST else snapshot.manifests(table.io)[0].manifest_path).removeprefix("file://"))
    content = bytearray(path.read_bytes())
    size_offset = content.index(content[-SYNC_MARKER_BYTES:]) + SYNC_MARKER_BYTES + 1  # The block's entry count has one byte.
    size = encode_varint(2 * BLOCK_BYTES)
    content[size_offset:size_offset + len(size)] = size
    path.write_bytes(content)
    (directory / "data/events").mkdir()
    pq.write_table(rows, directory / "data/events/0.parquet")


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        write_tables(directory)
        try:
            with Cluster(directory / "data", "--workers", "1", "--memory", MEMORY) as cluster:
                try:
                    cluster.run_query("SELECT count(*) FROM damaged")
                except psycopg.Error as error:
                    print(f"sqlstate={error.sqlstate}: {error}")
                rows = cluster.run_query("SELECT count(*) FROM events")
                return [] if rows == [(2,)] else [f"table=events returned {rows=}"]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
