"""Iceberg manifests whose entries are all in one Avro block do not end a coordinator of 256 MB, in any codec.

A block of 3 MB is read. One of 127 MB gives its rows or 53200. CONTROL=1 writes the same entries in blocks of ten.
"""

import os
import zlib
from pathlib import Path

import cramjam
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest_list

CODECS = ("zstandard", "snappy", "deflate")
SMALL_FILE_COUNT, LARGE_FILE_COUNT, COLUMN_COUNT = 100, 4000, 1000
SYNC_MARKER_BYTES = 16


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def compress_block(codec: str, content: bytes) -> bytes:
    if codec == "snappy":
        return bytes(cramjam.snappy.compress_raw(content)) + zlib.crc32(content).to_bytes(4, "big")
    return zlib.compress(content, wbits=-15) if codec == "deflate" else bytes(cramjam.zstd.compress(content))


def write_table(directory: Path, location: Path, codec: str, file_count: int) -> None:
    directory.mkdir()
    block_entry_count = 10 if IS_CONTROL else file_count
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("db")
    rows = pa.table({"tenant_id": [1, 2], **{f"c{index}": [0, 1] for index in range(COLUMN_COUNT - 1)}})
    table = catalog.create_table("db.wide", rows.schema, f"file://{location}")
    pq.write_table(rows, directory / "part-000000.parquet", store_schema=False)
    table.add_files([f"file://{directory}/part-000000.parquet"])
    for index in range(1, file_count):
        os.link(directory / "part-000000.parquet", directory / f"part-{index:06}.parquet")
    snapshot = table.current_snapshot()
    (manifest,) = snapshot.manifests(table.io)
    path = Path(manifest.manifest_path.removeprefix("file://"))
    content = path.read_bytes()
    marker = content[-SYNC_MARKER_BYTES:]
    header, block, _ = content.split(marker)
    size_end = next(offset for offset in range(1, len(block)) if block[offset] < 128) + 1
    entry = zlib.decompress(block[size_end:], wbits=-15)
    output = header.replace(b"\x0edeflate", encode_varint(2 * len(codec)) + codec.encode()) + marker
    for start in range(0, file_count, block_entry_count):
        block = compress_block(codec, b"".join(entry.replace(b"part-000000", b"part-%06d" % index) for index in range(start, start + block_entry_count)))
        output += encode_varint(2 * block_entry_count) + encode_varint(2 * len(block)) + block + marker
    path.write_bytes(output)
    print(f"manifest_bytes={len(output)} uncompressed_bytes={len(entry) * file_count}")
    manifest[1], manifest[7], manifest[10] = len(output), file_count, 2 * file_count  # Length, added files and added rows.
    Path(snapshot.manifest_list.removeprefix("file://")).unlink()
    with write_manifest_list(2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None,
                             snapshot.sequence_number, "deflate") as writer:
        writer.add_manifests([manifest])


def find_violations() -> list[str]:
    tables = {f"{codec}_{file_count}": (codec, file_count) for codec in CODECS for file_count in (SMALL_FILE_COUNT, LARGE_FILE_COUNT)}
    with create_temp_directory() as directory:
        for name, (codec, file_count) in tables.items():
            write_table(directory / name, directory / "data" / name, codec, file_count)
        violations = []
        try:
            with Cluster(directory / "data", "--workers", "1", "--memory", "256MB") as cluster:
                for name, (_, file_count) in tables.items():
                    try:
                        rows = cluster.run_query(f"SELECT count(*) FROM {name}")
                        violations += [f"{name}: {rows=}"] if rows != [(2 * file_count,)] else []
                    except psycopg.Error as error:
                        is_refused = file_count == LARGE_FILE_COUNT and error.sqlstate == "53200"
                        violations += [] if is_refused else [f"{name}: sqlstate={error.sqlstate} {error}"]
                return violations + [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                     for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
