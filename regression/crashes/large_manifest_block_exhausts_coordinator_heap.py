"""Iceberg manifests whose entries are all in one Avro block do not end a coordinator of 256 MB, in any codec.

A block of 3 MB is read. One of 127 MB gives its rows or 53200. CONTROL=1 writes the same entries in blocks of ten.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from manifest_blocks import write_table

CODECS = ("zstandard", "snappy", "deflate")
SMALL_FILE_COUNT, LARGE_FILE_COUNT = 100, 4000


def find_violations() -> list[str]:
    tables = {f"{codec}_{file_count}": (codec, file_count) for codec in CODECS for file_count in (SMALL_FILE_COUNT, LARGE_FILE_COUNT)}
    with create_temp_directory() as directory:
        for name, (codec, file_count) in tables.items():
            write_table(directory / name, directory / "data" / name, codec, [10] * (file_count // 10) if IS_CONTROL else [file_count])
        violations = []
        try:
            with Cluster(directory / "data", "--workers", "1", "--memory", "256MB") as cluster:
                for name, (_, file_count) in tables.items():
                    try:
                        rows = cluster.run_query(f"SELECT count(*) FROM {name}")
                        violations += [f"{name}: {rows=}"] if rows != [(2 * file_count,)] else []
                    except psycopg.Error as error:
                        is_refused = file_count == LARGE_FILE_COUNT and error.sqlstate == "53200"
                        violations += [] if is_refused else [f"{name}: sqlstate={error.sqlstate} {error}"]
                return violations + [f"node_id={path.parent.name} has had an OutOfMemoryError"
                                     for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
