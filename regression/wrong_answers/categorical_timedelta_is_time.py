"""A timedelta column of fastparquet is an interval. One whose stored unit may not be microseconds is refused.

CONTROL=1 writes only columns of microseconds and nanoseconds without categories.
"""

import fastparquet
import pandas as pd
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SECONDS = [-1, 5, 3600]
EXPECTED_TEXTS = ["-00:00:01", "00:00:05", "01:00:00"]
UNITS = ("us", "ns") if IS_CONTROL else ("s", "ms", "us", "ns")


def find_violations() -> list[str]:
    durations = pd.to_timedelta(SECONDS, unit="s")
    frame = pd.DataFrame({unit: durations.as_unit(unit) for unit in UNITS})
    if not IS_CONTROL:
        frame = frame.join(frame.astype("category").add_prefix("categorical_"))
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        fastparquet.write(str(data / "events/1.parquet"), frame)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for column in frame.columns:
                expected = [("interval", text) for text in EXPECTED_TEXTS] if column in ("us", "ns") else "0A000"
                sql = f"SELECT pg_typeof({column})::text, {column}::text AS formatted FROM events ORDER BY {column}"
                try:
                    actual = [tuple(row) for row in cluster.run_query(sql)]
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{column=}: {expected=} {actual=}")
    return violations


run_check(find_violations)
