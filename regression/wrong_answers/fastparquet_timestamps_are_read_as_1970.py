"""A timestamp that fastparquet stores in another unit than it declares, as INT96 or in an append, fails with 0A000.

CONTROL=1 writes every column with the unit `ns`.
"""

import datetime

import fastparquet
import pandas as pd
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TIMESTAMP = datetime.datetime.fromisoformat("2024-01-02 03:04:05")
UNITS_BY_TABLE = {"int96_us": "us", "int96_ms": "ms", "int96_s": "s", "appended_s": "s"}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for table_name, unit in UNITS_BY_TABLE.items():
            (data / table_name).mkdir()
            path = str(data / table_name / "part.parquet")
            frame = pd.DataFrame({"created_at": pd.Series([TIMESTAMP]).dt.as_unit("ns" if IS_CONTROL else unit)})
            if table_name.startswith("int96"):
                fastparquet.write(path, frame, times="int96")
            else:
                frame.to_parquet(path, engine="pyarrow")
                fastparquet.write(path, frame, append=True)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for table_name in UNITS_BY_TABLE:
                try:
                    actual = cluster.run_query(f"SELECT min(created_at) FROM {table_name}")[0][0]
                except psycopg.errors.FeatureNotSupported:
                    if IS_CONTROL:
                        raise
                    continue
                if actual != TIMESTAMP:
                    violations.append(f"table={table_name}: expected={TIMESTAMP} or 0A000, actual={actual}")
    return violations


run_check(find_violations)
