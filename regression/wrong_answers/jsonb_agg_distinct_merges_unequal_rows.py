"""`jsonb_agg(DISTINCT x)` keeps rows that differ only in the first of two columns with the same name.

CONTROL=1 gives the columns different names.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

ALIAS_SQL = " AS customer_id" if IS_CONTROL else ""
SQL = f"SELECT jsonb_agg(DISTINCT x)::text FROM (SELECT o.id, c.id{ALIAS_SQL} FROM orders o JOIN customers c ON c.id = o.customer_id) x"


def find_violations() -> list[str]:
    with create_temp_directory() as data, start_postgres() as postgres:
        for name, columns in {"orders": {"id": [1, 2, 3], "customer_id": [7, 7, 7]}, "customers": {"id": [7]}}.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "0.parquet")
        postgres.execute("CREATE TABLE orders AS SELECT generate_series(1, 3) AS id, 7 AS customer_id")
        postgres.execute("CREATE TABLE customers AS SELECT 7 AS id")
        expected_rows = postgres.execute(SQL).fetchall()
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            actual_rows = cluster.run_query(SQL)
    return [] if actual_rows == expected_rows else [f"{expected_rows=} {actual_rows=}"]


run_check(find_violations)
