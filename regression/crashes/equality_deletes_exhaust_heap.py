"""Iceberg tables with many uncompacted upsert commits end no node, and keep no other table from being served.

Each commit adds one data file and one equality delete file, so the pairs of both grow quadratically. A count is exact,
or fails with 53200 if the table is too large for the nodes. CONTROL=1 has 50 commits in each case.
"""

import json
import random
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import (DataFile, DataFileContent, FileFormat, ManifestContent, ManifestEntry, ManifestEntryStatus,
                                ManifestWriterV2, write_manifest_list)
from pyiceberg.typedef import Record

SCHEMA = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])


class DeleteManifestWriter(ManifestWriterV2):
    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return {**super()._meta, "content": "deletes"}


def write_upsert_table(directory: Path, commit_count: int) -> int:
    """Writes one data file and one equality delete file for each commit, and returns the number of live rows."""
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("db")
    location = directory / "data" / "users"
    table = catalog.create_table("db.users", pa.schema([("id", pa.int64())]), f"file://{location}")
    (location / "data").mkdir()
    generator = random.Random(1)
    key_lists = [generator.sample(range(100_000), 20) for _ in range(commit_count)]
    manifests = []
    for writer_type, content in [(ManifestWriterV2, DataFileContent.DATA), (DeleteManifestWriter, DataFileContent.EQUALITY_DELETES)]:
        output = table.io.new_output(f"file://{location}/metadata/{content.name}.avro")
        with writer_type(table.spec(), table.schema(), output, 1, "deflate") as writer:
            for number, keys in enumerate(key_lists, 1):
                path = location / "data" / f"00000-0-{uuid.uuid4()}-{number:05}.parquet"
                pq.write_table(pa.table([keys], SCHEMA), path)
                file = DataFile.from_args(content=content, file_path=f"file://{path}", file_format=FileFormat.PARQUET,
                                          partition=Record(), record_count=len(keys), file_size_in_bytes=path.stat().st_size,
                                          equality_ids=None if content == DataFileContent.DATA else [1])
                writer.add_entry(ManifestEntry.from_args(status=ManifestEntryStatus.EXISTING, snapshot_id=1, sequence_number=number,
                                                         file_sequence_number=number, data_file=file))
        # PyIceberg declares equality_ids as long instead of int. Both have the same encoding.
        manifest_path = location / "metadata" / f"{content.name}.avro"
        manifest_path.write_bytes(manifest_path.read_bytes().replace(b'136, "items": "long"', b'136, "items": "int" '))
        manifests.append(writer.to_manifest_file())
    manifest_list = f"file://{location}/metadata/list.avro"
    with write_manifest_list(2, table.io.new_output(manifest_list), 1, None, commit_count, "deflate") as writer:
        writer.add_manifests(manifests)
    metadata = json.loads(table.metadata.model_dump_json())
    metadata |= {"current-snapshot-id": 1, "last-sequence-number": commit_count, "refs": {"main": {"snapshot-id": 1, "type": "branch"}},
                 "snapshots": [{"snapshot-id": 1, "sequence-number": commit_count, "timestamp-ms": metadata["last-updated-ms"],
                                "manifest-list": manifest_list, "summary": {"operation": "overwrite"}, "schema-id": 0}]}
    (location / "metadata" / "00001-a.metadata.json").write_text(json.dumps(metadata))
    return len({key for keys in key_lists for key in keys})


def check_table(commit_count: int, coordinator_memory: str, must_answer: bool) -> list[str]:
    violations = []
    with create_temp_directory() as directory:
        expected = write_upsert_table(directory, 50 if IS_CONTROL else commit_count)
        (directory / "data" / "plans").mkdir()
        pq.write_table(pa.table({"id": [1, 2]}), directory / "data" / "plans" / "a.parquet")
        with Cluster(directory / "data", "--memory", "256MB", "--coordinator-memory", coordinator_memory) as cluster:
            try:
                actual = cluster.run_query("SELECT count(*) FROM users")[0][0]
            except psycopg.Error as error:
                actual = f"sqlstate={error.sqlstate} {error}"
            if actual != expected and (must_answer or not str(actual).startswith("sqlstate=53200")):
                violations.append(f"expected={expected} actual={actual}")
            violations += [f"{log.parent.name} ended with OutOfMemoryError"
                           for log in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in log.read_text()]
            if not violations and (rows := cluster.run_query("SELECT sum(id) FROM plans")) != [(3,)]:
                violations.append(f"the other table has rows={rows}")
    return [f"commit_count={commit_count} coordinator_memory={coordinator_memory}: {violation}" for violation in violations]


def find_violations() -> list[str]:
    return [*check_table(720, "256MB", must_answer=True), *check_table(950, "256MB", must_answer=False),
            *check_table(1440, "1GB", must_answer=False), *check_table(1440, "256MB", must_answer=False)]


run_check(find_violations)
