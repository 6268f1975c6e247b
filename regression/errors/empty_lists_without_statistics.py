"""A file whose lists are all empty fits a column of another element type, also if its footer has no statistics.

CONTROL=1 writes statistics.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        (directory / "events").mkdir()
        files = {"a": pa.array([["red"], ["blue"]]), "b": pa.array([[]], pa.list_(pa.int32()))}
        for name, column in files.items():
            pq.write_table(pa.table({"tags": column}), directory / "events" / f"{name}.parquet", write_statistics=IS_CONTROL)
        with Cluster(directory, "--workers", "0", "--memory", "256MB") as cluster:
            try:
                actual: object = cluster.run_query("SELECT sum(cardinality(tags)) FROM events")
            except psycopg.Error as error:
                actual = f"sqlstate={error.sqlstate} {error}"
    return [] if actual == [(2,)] else [f"expected=2 actual={actual}"]


run_check(find_violations)
