"""A UNION ALL of groupings completes if each of them fits in memory.

In a parallel plan, the scans and partial aggregations of all branches start together. CONTROL=1 has two branches.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT, GROUP_COUNT, BRANCH_COUNT = 50_000, 5000, 2 if IS_CONTROL else 300
BRANCHES = " UNION ALL ".join(
    f"SELECT name, count(DISTINCT amount) AS n FROM items WHERE id >= {index} AND id < {index + GROUP_COUNT} GROUP BY name"
    for index in range(BRANCH_COUNT))
SQL = f"SELECT count(name), sum(n) FROM ({BRANCHES}) groups"
EXPECTED_ROWS = [(BRANCH_COUNT * GROUP_COUNT, BRANCH_COUNT * GROUP_COUNT)]


def find_violations() -> list[str]:
    ids = range(ROW_COUNT)
    with create_temp_directory() as data:
        (data / "items").mkdir()
        pq.write_table(pa.table({"id": ids, "name": [f"item {index}" for index in ids], "amount": [index % 1000 for index in ids]}),
                       data / "items/0.parquet")
        with Cluster(data, "--workers", "2", "--memory", "512MB", "--max-query-memory", "32MB", "--rows-per-partition", "10000") as cluster:
            try:
                rows = cluster.run_query(SQL)
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate}: {error}"]
    return [] if rows == EXPECTED_ROWS else [f"{EXPECTED_ROWS=} {rows=}"]


run_check(find_violations)
