"""Commits data files and equality deletes to an Iceberg table, and publishes its metadata."""

import json
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.manifest import DATA_FILE_TYPE, DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.table import Table
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, ListType

# PyIceberg declares equality_ids as a list of long; the specification says int.
DATA_FILE_TYPE[2].field_by_name("equality_ids").__dict__["field_type"] = ListType(136, IntegerType(), True)


def write_file(path: Path, rows: pa.Table, content: DataFileContent = DataFileContent.DATA, **properties: object) -> DataFile:
    pq.write_table(rows, path)
    return DataFile.from_args(content=content, file_path=f"file://{path}", partition=Record(), file_format=FileFormat.PARQUET,
                              record_count=rows.num_rows, file_size_in_bytes=path.stat().st_size, **properties)


def append_file(table: Table, file: DataFile) -> None:
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def publish_metadata(table: Table, path: Path, operations: list[str]) -> None:
    """Writes the table's metadata to `path`, with one of `operations` in the summary of each snapshot."""
    metadata = json.loads(table.metadata.model_dump_json())
    for snapshot, operation in zip(metadata["snapshots"], operations, strict=True):
        snapshot["summary"]["operation"] = operation
    path.with_name(".staged").write_text(json.dumps(metadata))
    path.with_name(".staged").rename(path)


def append_deletes(table: Table, path: Path, keys: pa.Table) -> None:
    """Commits equality deletes on the field with id 1. PyIceberg has no API for them."""
    get_metadata = ManifestWriterV2._meta.fget
    with (mock.patch.object(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES),
          mock.patch.object(ManifestWriterV2, "_meta", property(lambda writer: get_metadata(writer) | {"content": "deletes"}))):
        append_file(table, write_file(path, keys, DataFileContent.EQUALITY_DELETES, equality_ids=[1]))
