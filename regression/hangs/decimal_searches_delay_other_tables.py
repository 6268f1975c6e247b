"""A light query stays quick while the coordinator searches many other tables for long decimals.

Each of those tables has decimals without usable bounds, and gets a file of doubles. CONTROL=1 gives only one table that file.
"""

import os
import signal
import time

import numpy as np
import polars as pl
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TABLE_COUNT, ROW_COUNT = 300, 3_000_000
DURATION_SECONDS, QUERY_INTERVAL_SECONDS, STATEMENT_TIMEOUT_SECONDS = 12, 4, 3


def check_light_queries(cluster: Cluster) -> list[str]:
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(QUERY_INTERVAL_SECONDS)
        try:
            with cluster.connect(options=f"-c statement_timeout={STATEMENT_TIMEOUT_SECONDS}s") as connection:
                connection.execute("SELECT count(*) FROM light")
        except psycopg.Error as error:
            return [f"sqlstate={error.sqlstate} {error}"]
    return []


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        decimals_path, doubles_path, data = directory / "decimals.parquet", directory / "doubles.parquet", directory / "data"
        prices = pl.Series(np.random.default_rng(1).integers(1, 30_000, ROW_COUNT)).cast(pl.Decimal(38, 18))
        pl.DataFrame({"price": prices}).write_parquet(decimals_path)
        pl.DataFrame({"price": [1.5]}).write_parquet(doubles_path)
        names = [f"orders_{index}" for index in range(TABLE_COUNT)]
        for name in ["light", *names]:
            (data / name).mkdir(parents=True)
            (data / name / "a.parquet").hardlink_to(doubles_path if name == "light" else decimals_path)
        with Cluster(data, "--workers", "1", "--memory", "256MB", "--refresh-interval", "1s") as cluster:
            coordinator_pid = cluster.list_nodes("coordinator")[0]["pid"]
            for name in names[:1] if IS_CONTROL else names:
                (data / name / "b.parquet").hardlink_to(doubles_path)
            violations = check_light_queries(cluster)
            os.kill(coordinator_pid, signal.SIGKILL)  # Its drain would be slow too.
            return violations


run_check(find_violations)
