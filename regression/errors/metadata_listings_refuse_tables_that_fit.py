"""If Iceberg tables together exceed the catalog's memory by a little, those that fit are served.

A coordinator of 256 MB has memory for the metadata listings of about 16 of these 20 tables. CONTROL=1 has 13 tables.
"""

import os
import shutil
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from pyiceberg.catalog.sql import SqlCatalog

COMMIT_COUNT = 8000
MIN_READABLE_COUNT = 13
TABLE_COUNT = MIN_READABLE_COUNT if IS_CONTROL else 20
TIMEOUT_SECONDS = 20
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


def fetch_count(cluster: Cluster, table: str) -> object:
    """Returns the row count, or the SQLSTATE of the error."""
    try:
        return cluster.run_query(f"SELECT count(*) FROM {table}")[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        write_tables(directory)
        with Cluster(directory / "data", "--workers", "1", "--memory", "256MB") as cluster:

            def count_readable_tables() -> int:
                return sum(fetch_count(cluster, path.name) == 2 for path in (directory / "data").iterdir())

            if wait_until(lambda: count_readable_tables() >= MIN_READABLE_COUNT, TIMEOUT_SECONDS):
                return []
            return [f"readable_table_count after {TIMEOUT_SECONDS} s: expected>={MIN_READABLE_COUNT} actual={count_readable_tables()} of {TABLE_COUNT}"]


run_check(find_violations)
