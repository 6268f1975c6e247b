"""10,000 files with one conflicting member of a wide struct do not exhaust a coordinator's heap.

CONTROL=1 writes a decimal in all files.
"""

import os
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = 10000
MEMBER_COUNT = 300
LONG_DECIMAL = Decimal("0.123456789012345678")


def build_table(amount: Decimal | float, row_count: int) -> pa.Table:
    item = {"amount": amount, **{f"m{index}": index for index in range(MEMBER_COUNT if row_count > 1 else 0)}}
    return pa.table({"id": [1], "item": [item]}).take([0] * row_count)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "orders").mkdir()
        pq.write_table(build_table(LONG_DECIMAL, 2 * FILE_COUNT), data / "orders/large.parquet")
        pq.write_table(build_table(LONG_DECIMAL if IS_CONTROL else 1.5, 1), data / ".small", store_schema=False,
                       write_statistics=["id", "item.amount"], use_dictionary=False)
        for index in range(FILE_COUNT):
            os.link(data / ".small", data / f"orders/{index}.parquet")
        try:
            with Cluster(data, "--workers", "1", "--memory", "128MB") as cluster:
                rows = cluster.run_query("SELECT count(id) FROM orders WHERE id = 2")
                return [] if rows == [(0,)] else [f"expected=0 actual={rows}"]
        except psycopg.errors.OutOfMemory:
            return []
        except (RuntimeError, psycopg.Error) as error:
            return [str(error)[-700:]]


run_check(find_violations)
