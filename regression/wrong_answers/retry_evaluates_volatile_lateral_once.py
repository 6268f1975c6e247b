"""A statement that is retried without its subqueries gives each lateral row its own random value, or an error.

CONTROL=1 stores no 0 in rates.divisor, so the first plan succeeds.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

ROW_COUNT = 12
DIVISORS = [1, 2 if IS_CONTROL else 0]
# The second branch has no rows. Its subquery fails the first plan.
SQL = """SELECT token::text
FROM items, LATERAL (SELECT gen_random_uuid() AS token, (SELECT divisor FROM rates WHERE divisor = items.id) AS rate) x
UNION ALL SELECT (SELECT sum(2 / divisor) FROM rates)::text FROM items WHERE id % 50 = 49"""


def find_violations() -> list[str]:
    with create_temp_directory() as data, start_postgres() as postgres:
        for name, columns in {"items": {"id": range(1, ROW_COUNT + 1)}, "rates": {"divisor": DIVISORS}}.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "0.parquet")
        postgres.execute(f"CREATE TABLE items AS SELECT generate_series(1, {ROW_COUNT})::bigint AS id")
        postgres.execute(f"CREATE TABLE rates AS SELECT unnest(ARRAY{DIVISORS})::bigint AS divisor")
        expected_count = len(set(postgres.execute(SQL).fetchall()))
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            try:
                actual_count = len(set(cluster.run_query(SQL)))
            except psycopg.errors.DivisionByZero:
                print("sqlstate=22012")
                return []
    return [] if actual_count == expected_count else [f"distinct tokens: {expected_count=} {actual_count=}"]


run_check(find_violations)
