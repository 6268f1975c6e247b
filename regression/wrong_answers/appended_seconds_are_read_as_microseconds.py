"""Expected failure: fastparquet stores 90 s as 90 microseconds when it appends them to a column of nanoseconds.

The script shows that the file equals a correct one of 90 microseconds, so no reader can tell. CONTROL=1 appends nanoseconds.
"""

from datetime import timedelta
from pathlib import Path

import pandas as pd
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def write_durations(path: Path, appended: pd.TimedeltaIndex) -> bytes:
    path.parent.mkdir()
    for durations in (pd.to_timedelta(["-1.5s"]).as_unit("ns"), appended):
        pd.DataFrame({"duration": durations}).to_parquet(path, engine="fastparquet", index=False, append=path.exists())
    return path.read_bytes()


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        content = write_durations(data / "seconds/1.parquet", pd.to_timedelta(["90s"]).as_unit("ns" if IS_CONTROL else "s"))
        is_identical = content == write_durations(data / "micros/1.parquet", pd.to_timedelta(["90us"]).as_unit("ns"))
        with Cluster(data, "--workers", "0", "--memory", "512MB") as cluster:
            try:
                actual = cluster.run_query("SELECT max(duration) FROM seconds")[0][0]
            except psycopg.errors.FeatureNotSupported:
                return []
    return [] if actual == timedelta(seconds=90) else [f"{is_identical=} expected=0:01:30 actual={actual}"]


run_check(find_violations)
