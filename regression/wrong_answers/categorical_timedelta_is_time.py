"""A timedelta column of fastparquet is an interval. One whose stored unit may not be microseconds is refused, as are timestamps in seconds.

CONTROL=1 writes only durations of microseconds and nanoseconds.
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
    expected_by_column = {column: [("interval", text) for text in EXPECTED_TEXTS] if column.endswith(("us", "ns")) else "0A000"
                          for column in frame.columns}
    times = pd.to_datetime(SECONDS, unit="s")
    for unit in () if IS_CONTROL else UNITS:
        frame[f"time_{unit}"] = pd.Categorical(times.as_unit(unit))
        expected_by_column[f"time_{unit}"] = "0A000" if unit == "s" else [("timestamp without time zone", str(time)) for time in times]
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        fastparquet.write(str(data / "events/1.parquet"), frame)
        cases = [("events", column, expected) for column, expected in expected_by_column.items()]
        for table, first in {"after_categories": pd.Categorical(durations.as_unit("us")), "after_values": durations.as_unit("us")}.items():
            (data / table).mkdir()
            path = str(data / table / "1.parquet")
            fastparquet.write(path, pd.DataFrame({"duration": first}))
            fastparquet.write(path, pd.DataFrame({"duration": pd.Categorical(durations.as_unit("us" if IS_CONTROL else "s"))}), append=True)
            cases.append((table, "duration", [("interval", text) for text in EXPECTED_TEXTS for _ in range(2)] if IS_CONTROL else "0A000"))
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for table, column, expected in cases:
                sql = f"SELECT pg_typeof({column})::text, {column}::text AS formatted FROM {table} ORDER BY {column}"
                try:
                    actual = [tuple(row) for row in cluster.run_query(sql)]
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{table=} {column=}: {expected=} {actual=}")
    return violations


run_check(find_violations)
