"""After a large compaction, an Iceberg upsert whose summary has `operation=append` shows its deletes with its rows.

CONTROL=1 labels the upsert `overwrite`.
"""

import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from iceberg_commits import append_deletes, append_file, publish_metadata, write_file
from pyiceberg.catalog.sql import SqlCatalog

ROW_COUNT = 140_000
ID_FIELD = pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})
ROW_SCHEMA = pa.schema([ID_FIELD, pa.field("version", pa.int64(), metadata={"PARQUET:field_id": "2"})])


def find_violations() -> list[str]:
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
        append_deletes(table, directory / "deletes.parquet", pa.table([[7]], pa.schema([ID_FIELD])))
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
