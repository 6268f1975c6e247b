"""Writes a wide Iceberg table whose manifest has Avro blocks with given numbers of entries."""

import os
import zlib
from pathlib import Path

import cramjam
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import write_manifest_list

COLUMN_COUNT = 1000
SYNC_MARKER_BYTES = 16


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def compress_block(codec: str, content: bytes) -> bytes:
    if codec == "snappy":
        return bytes(cramjam.snappy.compress_raw(content)) + zlib.crc32(content).to_bytes(4, "big")
    return zlib.compress(content, wbits=-15) if codec == "deflate" else bytes(cramjam.zstd.compress(content))


def write_table(directory: Path, location: Path, codec: str, block_entry_counts: list[int]) -> None:
    directory.mkdir()
    file_count = sum(block_entry_counts)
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
    for block_index, block_entry_count in enumerate(block_entry_counts):
        start = sum(block_entry_counts[:block_index])
        block = compress_block(codec, b"".join(entry.replace(b"part-000000", b"part-%06d" % index) for index in range(start, start + block_entry_count)))
        output += encode_varint(2 * block_entry_count) + encode_varint(2 * len(block)) + block + marker
    path.write_bytes(output)
    print(f"manifest_bytes={len(output)} uncompressed_bytes={len(entry) * file_count}")
    manifest[1], manifest[7], manifest[10] = len(output), file_count, 2 * file_count  # Length, added files and added rows.
    Path(snapshot.manifest_list.removeprefix("file://")).unlink()
    with write_manifest_list(2, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None,
                             snapshot.sequence_number, "deflate") as writer:
        writer.add_manifests([manifest])
