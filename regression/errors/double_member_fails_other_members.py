"""Promise T8: a struct member with conflicting types fails only the queries that need that member.

Trigger: item.amount is a long decimal in most rows, and a double in one file.
Expected: count(item.name) is 10, and each query that needs the double fails with 42804.
Cause: FieldProjector.projectMember returned null for the double member, which made the whole struct unreadable.
CONTROL=1 writes a decimal in both files.
"""

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

AMOUNTS_BY_ROW_COUNT = {9: "0.123456789012345678::decimal(38,18)", 1: "1.5::decimal(38,18)" if IS_CONTROL else "1.5::double"}
EXPECTED_BY_QUERY = {
    "SELECT count(item.name) FROM orders": 10,
    "SELECT count(*) FROM orders WHERE item.name = 'a1'": 1,
    "SELECT count(*) FROM orders WHERE item.name IS NULL": 0,
    "SELECT sum(item.detail.quantity) FROM orders": 82,
    "SELECT sum((item.sizes)[1]) FROM orders": 82,
}
MISMATCH_QUERIES = (
    "SELECT count(item.amount) FROM orders",
    "SELECT count(item.detail.amount) FROM orders",
    "SELECT count(item.detail) FROM orders",
    "SELECT count(item->>'amount') FROM orders",
    "SELECT count(item) FROM orders",
    "SELECT count(item.name) FROM orders WHERE item.amount > 0",
    "SELECT count(item.name) FROM orders WHERE item IS NOT NULL",
)


def find_violations() -> list[str]:
    violations: list[str] = []
    with create_temp_directory() as data:
        (data / "orders").mkdir()
        for row_count, amount in AMOUNTS_BY_ROW_COUNT.items():
            duckdb.execute(f"""COPY (SELECT {{'amount': {amount}, 'name': 'a{row_count}', 'sizes': [{row_count}],
                'detail': {{'amount': {amount}, 'quantity': {row_count}}}}} AS item FROM range({row_count}))
                TO '{data}/orders/{row_count}.parquet'""")
        cases = [*EXPECTED_BY_QUERY.items(), *((sql, 10 if IS_CONTROL else "42804") for sql in MISMATCH_QUERIES)]
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for first in range(0, 1100, 100):  # These paths use up the quota of derived columns.
                cluster.run_query("EXPLAIN SELECT " + ", ".join(f"item->>'key{first + index}'" for index in range(100)) + " FROM orders")
            # The second pass reads cached columns.
            for sql, expected in cases * 2:
                try:
                    actual = cluster.run_query(sql)[0][0]
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
