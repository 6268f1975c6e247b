"""Iceberg tables with a long, unexpired history do not end a coordinator. Each answers or fails with 53200, and another table answers.

20 local tables each have, in `metadata/`, the three files (metadata, manifest list, manifest) of 43,000 earlier commits, as after
a month of one commit a minute without snapshot expiry. Each current snapshot has one data file. Here the old files are hard links, and
19 tables are links to the first. CONTROL=1 has 1,000 earlier commits.
"""

import os
import shutil
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

MEMORY = os.environ.get("MEMORY", "256MB")
COMMIT_COUNT = 1000 if IS_CONTROL else int(os.environ.get("COMMIT_COUNT", "43000"))
TABLE_COUNT = int(os.environ.get("TABLE_COUNT", "20"))
MAX_LINK_COUNT = 20_000


def write_tables(directory: Path) -> None:
    catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("db")
    rows = pa.table({"tenant_id": [1, 2]})
    table = catalog.create_table("db.stream", rows.schema, f"file://{directory}/data/stream")
    table.append(rows)
    metadata_directory = directory / "data/stream/metadata"
    current = Path(table.metadata_location.removeprefix("file://")).rename(directory / "current.json")
    for path in metadata_directory.glob("*.metadata.json"):
        path.unlink()
    for version in range(1, COMMIT_COUNT + 2):
        if version % MAX_LINK_COUNT == 1:
            source = shutil.copy(current, directory / f"source-{version}")
        commit_id = uuid.uuid4()
        for name in (f"v{version}.metadata.json", f"snap-{commit_id.int >> 65}-1-{commit_id}.avro", f"{commit_id}-m0.avro"):
            os.link(source, f"{metadata_directory}/{name}")
    (metadata_directory / "version-hint.text").write_text(str(COMMIT_COUNT + 1))
    for index in range(1, TABLE_COUNT):
        (directory / f"data/stream_{index}").symlink_to("stream")
    (directory / "data/events").mkdir()
    pq.write_table(rows, directory / "data/events/0.parquet")


def fetch_count(cluster: Cluster, table: str) -> object:
    """Returns the row count, or the SQLSTATE of the error."""
    try:
        return cluster.run_query(f"SELECT count(*) FROM {table}")[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        write_tables(directory)
        try:
            with Cluster(directory / "data", "--workers", "1", "--memory", MEMORY) as cluster:
                violations = [f"{path.name}: expected=2 or 53200, {actual=}" for path in (directory / "data").iterdir()
                              if (actual := fetch_count(cluster, path.name)) not in (2, "53200")]
                if not wait_until(lambda: fetch_count(cluster, "events") == 2, 60):
                    violations.append("events does not answer within 60 s")
                return violations + [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                     for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
