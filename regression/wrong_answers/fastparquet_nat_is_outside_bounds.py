"""A filter agrees with the value that a column returns for NaT, which fastparquet stores below the bounds of a required
column.

CONTROL=1 writes no statistics.
"""

import fastparquet
import pandas as pd
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        rows = pd.DataFrame({"created": pd.to_datetime(["2020-01-01", None]).astype("datetime64[ns]")})
        fastparquet.write(str(data / "events/1.parquet"), rows, has_nulls="infer", stats=False if IS_CONTROL else "auto")
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            values = [value for (value,) in cluster.run_query("SELECT created FROM events")]
            expected = sum(value is not None and value.year < 2000 for value in values)
            actual = cluster.run_query("SELECT count(*) FROM events WHERE created < '2000-01-01'")[0][0]
            return [] if actual == expected else [f"expected={expected} actual={actual} values={list(map(str, values))}"]


run_check(find_violations)
