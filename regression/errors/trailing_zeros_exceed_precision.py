"""A sum of decimals is an error only if its value needs more than 38 significant digits.

CONTROL=1 gives the fraction a smaller scale.
"""

from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        (directory / "prices").mkdir()
        columns = {"amount": pa.array([Decimal(10**30)], pa.decimal128(38, 0)),
                   "fee": pa.array([Decimal("1.5")], pa.decimal128(38, 2 if IS_CONTROL else 10))}
        pq.write_table(pa.table(columns), directory / "prices" / "a.parquet")
        with Cluster(directory, "--workers", "0", "--memory", "256MB") as cluster:
            try:
                actual: object = cluster.run_query("SELECT amount + fee FROM prices")
            except psycopg.Error as error:
                actual = f"sqlstate={error.sqlstate} {error}"
    expected = Decimal("1000000000000000000000000000001.5")
    return [] if actual == [(expected,)] else [f"expected={expected} actual={actual}"]


run_check(find_violations)
