"""Timestamps that fastparquet appends to a file without pandas metadata are exact, or fail with 0A000.

CONTROL=1 keeps the pandas metadata in the first write.
"""

from datetime import datetime

import fastparquet
import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

WRITTEN_TIME = datetime.fromisoformat("2024-03-01 10:00:01")
UNITS_BY_ENCODING = {"int64": "s", "int96": "us"}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for encoding, unit in UNITS_BY_ENCODING.items():
            path = data / f"events_{encoding}" / "1.parquet"
            path.parent.mkdir()
            frame = pd.DataFrame({"created_at": pd.Series([WRITTEN_TIME]).dt.as_unit(unit)})
            rows = pa.Table.from_pandas(frame)
            pq.write_table(rows if IS_CONTROL else rows.replace_schema_metadata(None), path,
                           use_deprecated_int96_timestamps=encoding == "int96")
            fastparquet.write(str(path), frame, times=encoding, append=True)
        with Cluster(data, "--workers", "0", "--memory", "512MB") as cluster:
            for encoding in UNITS_BY_ENCODING:
                try:
                    actual = cluster.run_query(f"SELECT min(created_at) FROM events_{encoding}")[0][0]
                except psycopg.errors.FeatureNotSupported:
                    continue
                if actual != WRITTEN_TIME:
                    violations.append(f"{encoding=}: expected={WRITTEN_TIME} or 0A000, actual={actual}")
    return violations


run_check(find_violations)
