"""A struct of 1,000 members in a table of 2,000 files does not end a coordinator of 64 MB.

CONTROL=1 writes 10 members.
"""

import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = 2000
MEMBER_COUNT = 10 if IS_CONTROL else 1000


def build_table(member_count: int) -> pa.Table:
    return pa.table({"id": [1], "item": [{f"m{index}": index for index in range(member_count)}]})


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "orders").mkdir()
        pq.write_table(build_table(MEMBER_COUNT), data / "orders/wide.parquet")
        pq.write_table(build_table(1), data / ".small")
        for index in range(FILE_COUNT):
            os.link(data / ".small", data / f"orders/{index}.parquet")
        try:
            with Cluster(data, "--workers", "1", "--memory", "64MB") as cluster:
                rows = cluster.run_query("SELECT count(id) FROM orders WHERE id = 2")
                return [] if rows == [(0,)] else [f"expected=0 actual={rows}"]
        except psycopg.errors.OutOfMemory:
            return []
        except (RuntimeError, psycopg.Error) as error:
            return [str(error)[-700:]]


run_check(find_violations)
