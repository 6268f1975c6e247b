"""Whether the sum of a group that a top-N drops raises 22003 does not depend on the order of the rows.

Two tables have the same rows, and one has the group of two values of 1e308 first. CONTROL=1 stores 1 instead.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

LARGE_ROWS = [{"name": "large", "amount": 1.0 if IS_CONTROL else 1e308}] * 2
OTHER_ROWS = [{"name": "frequent", "amount": 1.0}] * 10 + [{"name": f"group {index}", "amount": 1.0} for index in range(10_000)]


def run_top_n(cluster: Cluster, table: str) -> object:
    try:
        return cluster.run_query(f"SELECT name, count(*), sum(amount) FROM {table} GROUP BY name ORDER BY 2 DESC LIMIT 1")
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for table, rows in {"large_first": LARGE_ROWS + OTHER_ROWS, "large_last": OTHER_ROWS + LARGE_ROWS}.items():
            (data / table).mkdir()
            pq.write_table(pa.Table.from_pylist(rows), data / table / "0.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            large_first, large_last = run_top_n(cluster, "large_first"), run_top_n(cluster, "large_last")
    return [] if large_first == large_last else [f"{large_first=} {large_last=}"]


run_check(find_violations)
