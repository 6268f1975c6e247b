"""Idle transactions and cursors, each begun after another commit to an Iceberg table, do not end the coordinator.

Each commit adds a data file and an equality delete file, so two versions of the table share no metadata. The oldest
reader must get a retryable error, and the newest its rows. CONTROL=1 uses READ COMMITTED, and no cursor.
"""

import json
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import (DataFile, DataFileContent, FileFormat, ManifestContent, ManifestEntry, ManifestEntryStatus,
                                ManifestWriterV2, write_manifest_list)
from pyiceberg.table import Table
from pyiceberg.typedef import Record

INITIAL_COMMIT_COUNT = 400
TRANSACTION_COUNT = 25
DECLARE_SQL = "DECLARE held CURSOR FOR SELECT id, n FROM users, generate_series(1, 100000) n"
SCHEMA = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])


class DeleteManifestWriter(ManifestWriterV2):
    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return {**super()._meta, "content": "deletes"}


def write_file(location: Path, content: DataFileContent, number: int) -> ManifestEntry:
    path = location / "data" / f"00000-0-{uuid.uuid4()}-{number:05}.parquet"
    pq.write_table(pa.table([[0, number]], SCHEMA), path)
    file = DataFile.from_args(content=content, file_path=f"file://{path}", file_format=FileFormat.PARQUET, partition=Record(),
                              record_count=2, file_size_in_bytes=path.stat().st_size,
                              equality_ids=None if content == DataFileContent.DATA else [1])
    return ManifestEntry.from_args(status=ManifestEntryStatus.EXISTING, snapshot_id=1, sequence_number=number,
                                   file_sequence_number=number, data_file=file)


def commit_upserts(table: Table, location: Path, manifests: list, numbers: range) -> None:
    """Adds a data file and a delete file for each of the sequence numbers, and publishes the snapshot."""
    last = numbers[-1]
    for writer_type, content in [(ManifestWriterV2, DataFileContent.DATA), (DeleteManifestWriter, DataFileContent.EQUALITY_DELETES)]:
        path = location / "metadata" / f"{content.name}-{last}.avro"
        with writer_type(table.spec(), table.schema(), table.io.new_output(f"file://{path}"), last, "deflate") as writer:
            for number in numbers:
                writer.add_entry(write_file(location, content, number))
        # PyIceberg declares equality_ids as long instead of int. Both have the same encoding.
        path.write_bytes(path.read_bytes().replace(b'136, "items": "long"', b'136, "items": "int" '))
        manifests.append(writer.to_manifest_file())
        manifests[-1].sequence_number = last
    manifest_list = f"file://{location}/metadata/list-{last}.avro"
    with write_manifest_list(2, table.io.new_output(manifest_list), last, None, last, "deflate") as writer:
        writer.add_manifests(manifests)
    metadata = json.loads(table.metadata.model_dump_json())
    metadata |= {"current-snapshot-id": last, "last-sequence-number": last, "refs": {"main": {"snapshot-id": last, "type": "branch"}},
                 "snapshots": [{"snapshot-id": last, "sequence-number": last, "timestamp-ms": metadata["last-updated-ms"],
                                "manifest-list": manifest_list, "summary": {"operation": "overwrite"}, "schema-id": 0}]}
    (location / ".staged").write_text(json.dumps(metadata))
    (location / ".staged").rename(location / "metadata" / f"{last:05}-a.metadata.json")


def open_reader(cluster: Cluster, statements: list[str]) -> psycopg.Connection:
    connection = cluster.connect()
    for statement in [] if IS_CONTROL else statements:
        connection.execute(statement)
    return connection


def find_sqlstate(connection: psycopg.Connection, statement: str) -> str | None:
    try:
        connection.execute("SELECT 1" if IS_CONTROL else statement)
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        location, manifests, transactions, cursors = directory / "data" / "users", [], [], []
        table = catalog.create_table("db.users", pa.schema([("id", pa.int64())]), f"file://{location}")
        (location / "data").mkdir()
        commit_upserts(table, location, manifests, range(1, INITIAL_COMMIT_COUNT + 1))
        with Cluster(directory / "data", "--workers", "1", "--memory", "2GB", "--coordinator-memory", "256MB",
                     "--refresh-interval", "200ms") as cluster:
            for number in range(INITIAL_COMMIT_COUNT + 1, INITIAL_COMMIT_COUNT + TRANSACTION_COUNT + 1):
                commit_upserts(table, location, manifests, range(number, number + 1))
                try:
                    sql = "SELECT row_count FROM system.tables"
                    assert wait_until(lambda count=2 * number, sql=sql: cluster.run_query(sql) == [(count,)], 60)
                    transactions.append(open_reader(cluster, ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1"]))
                    cursors.append(open_reader(cluster, ["BEGIN", DECLARE_SQL, "FETCH held"]))
                except psycopg.Error as error:
                    return [f"transaction_count={len(transactions)}: sqlstate={error.sqlstate} {error}"]
            actual = [find_sqlstate(transactions[0], "SELECT 1"), find_sqlstate(cursors[0], "FETCH 300000 held"),
                      find_sqlstate(transactions[-1], "SELECT count(*) FROM users"), find_sqlstate(cursors[-1], "FETCH 300000 held")]
            expected = [None] * 4 if IS_CONTROL else ["40001", "72000", None, None]
            return [] if actual == expected else [f"SQLSTATEs of the oldest and the newest readers: {expected=} {actual=}"]


run_check(find_violations)
