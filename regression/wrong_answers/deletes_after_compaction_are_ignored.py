"""After a large compaction, an Iceberg upsert whose summary has `operation=append` shows its deletes with its rows.

CONTROL=1 labels the upsert `overwrite`.
"""

import json
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DATA_FILE_TYPE, DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.table import Table
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, ListType

ROW_COUNT = 140_000
ID_FIELD = pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})
ROW_SCHEMA = pa.schema([ID_FIELD, pa.field("version", pa.int64(), metadata={"PARQUET:field_id": "2"})])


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


def find_violations() -> list[str]:
    # PyIceberg declares equality_ids as a list of long; the specification says int.
    DATA_FILE_TYPE[2].field_by_name("equality_ids").__dict__["field_type"] = ListType(136, IntegerType(), True)
    with create_temp_directory() as directory:
        metadata_directory = directory / "data/events/metadata"
        metadata_directory.mkdir(parents=True)
        catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{directory}/warehouse")
        catalog.create_namespace("db")
        table = catalog.create_table("db.events", pa.schema({"id": pa.int64(), "version": pa.int64()}))
        rows = pa.table([range(ROW_COUNT), [1] * ROW_COUNT], ROW_SCHEMA)
        append_file(table, write_file(directory / "input.parquet", rows))
        publish_metadata(table, metadata_directory / "v1.metadata.json", ["append"])

        input_file = next(iter(table.scan().plan_files())).file
        with table.transaction() as transaction, transaction.update_snapshot().overwrite() as compaction:
            compaction.delete_data_file(input_file)
            compaction.append_data_file(write_file(directory / "output.parquet", rows))

        # PyIceberg has no API for delete files, so the upsert takes two snapshots, which one metadata file publishes together.
        get_metadata = ManifestWriterV2._meta.fget
        with (mock.patch.object(ManifestWriterV2, "content", lambda _: ManifestContent.DELETES),
              mock.patch.object(ManifestWriterV2, "_meta", property(lambda writer: get_metadata(writer) | {"content": "deletes"}))):
            append_file(table, write_file(directory / "deletes.parquet", pa.table([[7]], pa.schema([ID_FIELD])),
                                          DataFileContent.EQUALITY_DELETES, equality_ids=[1]))
        append_file(table, write_file(directory / "upsert.parquet", pa.table([[7], [2]], ROW_SCHEMA)))

        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "1s") as cluster:
            results = [cluster.run_query("SELECT version FROM events WHERE id = 7 ORDER BY 1")]
            publish_metadata(table, metadata_directory / "v2.metadata.json",
                             ["append", "replace", "overwrite" if IS_CONTROL else "append", "append"])

            def has_only_new_row() -> bool:
                results.append(cluster.run_query("SELECT version FROM events WHERE id = 7 ORDER BY 1"))
                return results[-1] == [(2,)]

            if not wait_until(has_only_new_row, 30):
                return [f"expected=[(2,)] actual={results[-1]} after 30 s"]
        wrong_results = [result for result in results if result not in ([(1,)], [(2,)])]
        return [f"expected=[(1,)] or [(2,)] actual={wrong_results[0]} query_count={len(wrong_results)}"] if wrong_results else []


run_check(find_violations)
