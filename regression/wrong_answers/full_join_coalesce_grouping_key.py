"""Grouping sets over a FULL JOIN's USING column and its explicit coalesce give PostgreSQL's rows, which keeps both keys apart.

CONTROL=1 swaps the arguments of coalesce.
"""

from collections import Counter

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

KEY = "coalesce(b.k, a.k)" if IS_CONTROL else "coalesce(a.k, b.k)"
SOURCE = "(VALUES (1)) a (k) FULL JOIN (VALUES (2)) b (k) USING (k)"
STATEMENTS = {"column": f"SELECT k, {KEY} FROM {SOURCE} GROUP BY ROLLUP (k, {KEY})",
              "expression": f"SELECT k + 1, {KEY} + 1 FROM {SOURCE} GROUP BY ROLLUP (k + 1, {KEY} + 1)"}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres, Cluster(data, "--workers", "0") as cluster:
        for name, sql in STATEMENTS.items():
            expected = postgres.execute(sql).fetchall()
            try:
                actual = cluster.run_query(sql)
            except psycopg.errors.FeatureNotSupported:
                if name == "column":
                    violations.append(f"{name}: {expected=} actual=0A000")
                continue
            if Counter(actual) != Counter(expected):
                violations.append(f"{name}: {expected=} {actual=}")
    return violations


run_check(find_violations)
