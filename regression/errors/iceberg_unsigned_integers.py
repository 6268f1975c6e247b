"""Iceberg columns that PyIceberg wrote from unsigned Arrow columns are readable, and a value beyond their type is an error.

CONTROL=1 writes signed columns.
"""

import psycopg
import pyarrow as pa
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check
from pyiceberg.catalog.sql import SqlCatalog


def find_violations() -> list[str]:
    cases = {"long_fits": (pa.uint64(), pa.int64(), 2**63 - 1), "int_fits": (pa.uint32(), pa.int32(), 2**31 - 1)}
    if not IS_CONTROL:
        cases["int_overflows"] = (pa.uint32(), pa.int32(), 2**31)
    violations = []
    with create_temp_directory() as directory:
        catalog = SqlCatalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
        catalog.create_namespace("db")
        for name, (unsigned_type, signed_type, value) in cases.items():
            rows = pa.table({"user_id": pa.array([1, value], signed_type if IS_CONTROL else unsigned_type)})
            # Without bounds, PyIceberg also writes a value beyond the column's type.
            catalog.create_table(f"db.{name}", rows.schema, f"file://{directory}/data/{name}",
                                 properties={"write.metadata.metrics.default": "none"}).append(rows)
        with Cluster(directory / "data", "--workers", "0", "--memory", "256MB") as cluster, cluster.connect() as connection:
            for name, (_, _, value) in cases.items():
                expected = "22003" if name.endswith("overflows") else [(1,), (value,)]
                try:
                    actual = connection.execute(f"SELECT user_id FROM {name} ORDER BY 1", binary=True).fetchall()
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"table={name} expected={expected} actual={actual}")
    return violations


run_check(find_violations)
