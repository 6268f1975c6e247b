"""Deleted rows stay deleted once a promoted partition column is dropped from an Iceberg table.

A table is partitioned by `region int`. The column is promoted to long, a row is deleted, and then the partition field and the
column are dropped. The data manifest has the partition value as an int, and the delete manifest as a long.
CONTROL=1 keeps the column.
"""

from pathlib import Path
from unittest import mock

import iceberg_commits
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, LongType, NestedField

EXPECTED_IDS = [2, 3, 4]


def write_file(path: Path, columns: dict[tuple[str, int], pa.Array], content: DataFileContent, **properties: object) -> DataFile:
    """Writes `columns`, which are keyed by name and field id, as a file of the partition region=1."""
    fields = [pa.field(name, values.type, metadata={"PARQUET:field_id": str(field_id)}) for (name, field_id), values in columns.items()]
    rows = pa.Table.from_arrays(list(columns.values()), schema=pa.schema(fields))
    pq.write_table(rows, path)
    return DataFile.from_args(content=content, file_path=f"file://{path}", partition=Record(1), file_format=FileFormat.PARQUET,
                              record_count=rows.num_rows, file_size_in_bytes=path.stat().st_size, **properties)


def create_table(catalog: SqlCatalog, directory: Path, content: DataFileContent) -> None:
    (directory / "data").mkdir(parents=True)
    table = catalog.create_table(
        f"test.{directory.name}", Schema(NestedField(1, "id", LongType()), NestedField(2, "region", IntegerType())),
        location=f"file://{directory}", partition_spec=PartitionSpec(PartitionField(2, 1000, IdentityTransform(), "region")))
    rows = {("id", 1): pa.array([1, 2, 3, 4]), ("region", 2): pa.array([1] * 4, pa.int32())}
    data_file = write_file(directory / "data/rows.parquet", rows, DataFileContent.DATA)
    iceberg_commits.append_file(table, data_file)
    with table.update_schema() as update:
        update.update_column("region", LongType())
    path = directory / "data/deletes.parquet"
    if content == DataFileContent.EQUALITY_DELETES:
        delete_file = write_file(path, {("id", 1): pa.array([1])}, content, equality_ids=[1])
    else:
        positions = {("file_path", 2147483546): pa.array([data_file.file_path]), ("pos", 2147483545): pa.array([0])}
        delete_file = write_file(path, positions, content)
    get_metadata = ManifestWriterV2._meta.fget
    with (mock.patch.object(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES),
          mock.patch.object(ManifestWriterV2, "_meta", property(lambda writer: get_metadata(writer) | {"content": "deletes"}))):
        iceberg_commits.append_file(table, delete_file)
    with table.update_spec() as update:
        update.remove_field("region")
    if not IS_CONTROL:
        with table.update_schema() as update:
            update.delete_column("region")
    iceberg_commits.publish_metadata(table, directory / "metadata/v1.metadata.json", ["append", "delete"])
    for metadata_path in (directory / "metadata").glob("0*.metadata.json"):
        metadata_path.unlink()


def find_violations() -> list[str]:
    contents_by_table = {"equality_deletes": DataFileContent.EQUALITY_DELETES, "position_deletes": DataFileContent.POSITION_DELETES}
    with create_temp_directory() as root:
        catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{root}")
        catalog.create_namespace("test")
        for name, content in contents_by_table.items():
            create_table(catalog, root / name, content)
        with Cluster(root, "--workers", "1", "--memory", "512MB") as cluster:
            ids_by_table = {name: [row[0] for row in cluster.run_query(f"SELECT id FROM {name} ORDER BY id")] for name in contents_by_table}
    return [f"table={name}: expected={EXPECTED_IDS}, actual={ids}" for name, ids in ids_by_table.items() if ids != EXPECTED_IDS]


run_check(find_violations)
