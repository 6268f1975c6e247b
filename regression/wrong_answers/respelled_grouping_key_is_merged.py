"""R2: a key of grouping sets stays apart from the alias of a later equal item, however the key is spelled.

CONTROL=1 spells each key like its items.
"""

from collections import Counter

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

# The item, which the select list has twice, and the other spelling.
CASES = {"cast": ("k", "k::integer"), "qualifier": ("k + 1", "t.k + 1")}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres, Cluster(data, "--workers", "0") as cluster:
        for name, (item, key) in CASES.items():
            sql = f"SELECT {item} AS a, {item} AS b FROM (VALUES (1)) t (k) GROUP BY ROLLUP ({item if IS_CONTROL else key}, b)"
            try:
                rows = cluster.run_query(sql)
            except psycopg.errors.FeatureNotSupported:
                continue
            if Counter(rows) != Counter(postgres.execute(sql).fetchall()):
                violations.append(f"{name}: {rows=}")
    return violations


run_check(find_violations)
