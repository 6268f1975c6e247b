"""Filters find the rows of Polars' files, whose chunks of several pages have wrong NULL counts and decimal bounds.

CONTROL=1 writes no statistics.
"""

from decimal import Decimal

import polars as pl
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 2000
# Gives two pages, each of which counts all NULLs of its chunk.
PAGE_BYTES = 8192
ONLY_NULL_COUNT = {"min": False, "max": False, "distinct_count": False, "null_count": True}
EXPECTED_COUNTS = {"amounts WHERE item < 0": 100, "names WHERE item = 'a'": ROW_COUNT // 2}


def find_violations() -> list[str]:
    amounts = pl.Series([Decimal(row - 100) for row in range(ROW_COUNT)], dtype=pl.Decimal(30, 2))
    names = ["a", None] * (ROW_COUNT // 2)
    violations = []
    with create_temp_directory() as data:
        for table, values, statistics in (("amounts", amounts, True), ("names", names, ONLY_NULL_COUNT)):
            (data / table).mkdir()
            pl.DataFrame({"item": values}).write_parquet(
                data / table / "1.parquet", data_page_size=PAGE_BYTES, statistics=False if IS_CONTROL else statistics)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for source, expected in EXPECTED_COUNTS.items():
                actual = cluster.run_query(f"SELECT count(*) FROM {source}")[0][0]
                if actual != expected:
                    violations.append(f"{source}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
