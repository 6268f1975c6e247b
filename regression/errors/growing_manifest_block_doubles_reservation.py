"""A coordinator of 256 MB reads a manifest with two Avro blocks of 16 MB, also if the second has one entry more than the first.

CONTROL=1 writes the larger block first.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from manifest_blocks import write_table

BLOCK_ENTRY_COUNTS = [501, 500] if IS_CONTROL else [500, 501]


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        write_table(directory / "files", directory / "data" / "events", "deflate", BLOCK_ENTRY_COUNTS)
        with Cluster(directory / "data", "--workers", "1", "--coordinator-memory", "256MB") as cluster:
            expected = [(2 * sum(BLOCK_ENTRY_COUNTS),)]
            try:
                actual = cluster.run_query("SELECT count(*) FROM events")
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error}"
            return [] if actual == expected else [f"{expected=} {actual=}"]


run_check(find_violations)
