"""Only the files directly in `metadata/` decide an Iceberg table's version (docs/tables.md, Iceberg).

Three tables without a catalog have a subdirectory of `metadata/`, which Iceberg's own readers ignore:
  staged    `copy-table-staging-UUID/` has a copy of each metadata file with another path prefix, as after Spark's `rewrite_table_path`.
  reverted  A commit was undone by moving v2.metadata.json to `reverted/` and resetting the hint to 1.
  backup    `version1/` has a copy of the hint from before the last commit, and the files have catalog names.
CONTROL=1 puts the subdirectories outside the tables.
"""

from pathlib import Path

import pyarrow as pa
from cloud_mocks import fetch_value
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog


def write_versions(catalog: SqlCatalog, directory: Path) -> list[Path]:
    """Commits the amounts 1 and 10, and returns the metadata file of each commit."""
    table = catalog.create_table(f"db.{directory.name}", pa.schema([("amount", pa.int64())]), location=f"file://{directory}")
    paths = []
    for amount in (1, 10):
        table.append(pa.table({"amount": [amount]}))
        paths.append(Path(table.metadata_location.removeprefix("file://")))
    next((directory / "metadata").glob("00000-*.json")).unlink()
    return paths


def find_violations() -> list[str]:
    with create_temp_directory() as root, create_temp_directory() as outside:

        def create_subdirectory(metadata_file: Path, name: str) -> Path:
            directory = (outside if IS_CONTROL else metadata_file.parent) / name
            directory.mkdir()
            return directory

        catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{root}")
        catalog.create_namespace("db")

        first, second = write_versions(catalog, root / "staged")
        second.unlink()
        first = first.rename(first.with_name("v1.metadata.json"))
        first.with_name("version-hint.text").write_text("1")
        staging_directory = create_subdirectory(first, "copy-table-staging-6f1c1c0e-58b4-4a55-9d0a-1d0c7a1f2b3c")
        (staging_directory / first.name).write_text(first.read_text().replace(str(root), str(outside)))

        first, second = write_versions(catalog, root / "reverted")
        first.rename(first.with_name("v1.metadata.json"))
        first.with_name("version-hint.text").write_text("1")
        second.rename(create_subdirectory(first, "reverted") / "v2.metadata.json")

        first, second = write_versions(catalog, root / "backup")
        first.with_name("version-hint.text").write_text("2")
        (create_subdirectory(first, "version1") / "version-hint.text").write_text("1")

        with Cluster(root, "--workers", "0", "--memory", "512MB", "--iceberg-guess-version=false") as cluster:
            return [f"{name=}: {expected=} {actual=}" for name, expected in {"staged": 1, "reverted": 1, "backup": 11}.items()
                    if (actual := fetch_value(cluster, f"SELECT sum(amount) FROM {name}")) != expected]


run_check(find_violations)
