"""A symbolic link with a valid name is readable, whatever the encoding of its target's path.

CONTROL=1 gives the target an ASCII name.
"""

import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as directory:
        target = os.fsencode(directory) + (b"/cafe" if IS_CONTROL else b"/caf\xe9")
        os.mkdir(target)
        with open(target + b"/1.parquet", "wb") as output:
            pq.write_table(pa.table({"value": [1, 2]}), output)
        (directory / "data/linked_file").mkdir(parents=True)
        os.symlink(target + b"/1.parquet", directory / "data/linked_file/1.parquet")
        os.symlink(target, directory / "data/linked_table")
        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB") as cluster:
            for table in ("linked_file", "linked_table"):
                try:
                    actual = cluster.run_query(f"SELECT sum(value) FROM {table}")[0][0]
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != 3:
                    violations.append(f"{table}: expected=3 actual={actual}")
    return violations


run_check(find_violations)
