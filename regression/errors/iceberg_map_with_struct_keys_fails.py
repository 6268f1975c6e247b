"""An Iceberg map whose keys are structs is read as the array of its entries.

CONTROL=1 writes the same rows to a plain table.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog


def find_violations() -> list[str]:
    rows = pa.table({"counts": pa.array([[({"k": 1}, 2)]], pa.map_(pa.struct([("k", pa.int32())]), pa.int32()))})
    with create_temp_directory() as data:
        if IS_CONTROL:
            (data / "events").mkdir()
            pq.write_table(rows, data / "events/1.parquet")
        else:
            catalog = SqlCatalog("test", uri=f"sqlite:///{data}/.catalog.db", warehouse=f"file://{data}")
            catalog.create_namespace("test")
            catalog.create_table("test.events", rows.schema, location=f"file://{data}/events").append(rows)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            try:
                actual = cluster.run_query("SELECT to_json(counts) FROM events")[0][0]
            except psycopg.errors.DatatypeMismatch as error:
                return [f"42804 {error}"]
            expected = [{"key": {"k": 1}, "value": 2}]
            return [] if actual == expected else [f"expected={expected} actual={actual}"]


run_check(find_violations)
