"""A categorical timedelta column that fastparquet has written is an interval, like a plain one.

CONTROL=1 writes the column without categories.
"""

import fastparquet
import pandas as pd
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SECONDS = [-1, 5, 3600]
EXPECTED_TEXTS = ["-00:00:01", "00:00:05", "01:00:00"]


def find_violations() -> list[str]:
    durations = pd.to_timedelta(SECONDS, unit="s")
    frame = pd.DataFrame({"micros": durations.as_unit("us"), "nanos": durations.as_unit("ns")})
    expected = [("interval", text) for text in EXPECTED_TEXTS]
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        fastparquet.write(str(data / "events/1.parquet"), frame if IS_CONTROL else frame.astype("category"))
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for column in frame.columns:
                sql = f"SELECT pg_typeof({column})::text, {column}::text AS formatted FROM events ORDER BY {column}"
                actual = [tuple(row) for row in cluster.run_query(sql)]
                if actual != expected:
                    violations.append(f"{column=}: {expected=} {actual=}")
    return violations


run_check(find_violations)
