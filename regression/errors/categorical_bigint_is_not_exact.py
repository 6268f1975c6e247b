"""A bigint column without usable bounds keeps its values above 2^53 readable beside a file of whole doubles.

CONTROL=1 writes the column without categories, so that its bounds are used.
"""

import fastparquet
import pandas as pd
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

IDS = [1, 2, 2**60 + 1]


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for name, values in {"1": IDS if IS_CONTROL else pd.Categorical(IDS), "2": [1.0]}.items():
            fastparquet.write(str(data / f"events/{name}.parquet"), pd.DataFrame({"id": values}), stats=True)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            try:
                actual = cluster.run_query("SELECT max(id) FROM events")[0][0]
            except psycopg.DataError as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
            return [] if actual == max(IDS) else [f"expected={max(IDS)} actual={actual}"]


run_check(find_violations)
