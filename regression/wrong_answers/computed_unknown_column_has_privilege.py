"""R2: `has_column_privilege` is NULL or an error for a computed name that a computed table lacks.

CONTROL=1 passes the table as a constant.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TABLE = "'pg_class'" if IS_CONTROL else "attrelid"
SQL = f"SELECT has_column_privilege({TABLE}, attname || '_absent', 'select') FROM pg_attribute WHERE attrelid = 'pg_class'::regclass LIMIT 1"


def find_violations() -> list[str]:
    with create_temp_directory() as data, Cluster(data, "--workers", "0") as cluster:
        try:
            [(actual,)] = cluster.run_query(SQL)
        except psycopg.errors.UndefinedColumn:
            return []
    return [] if actual is None else [f"expected=None {actual=}"]


run_check(find_violations)
