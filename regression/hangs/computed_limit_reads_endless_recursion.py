"""B9: a LIMIT whose count is a subquery ends an endless recursion, as in PostgreSQL. CONTROL=1 uses a literal count."""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SQL = f"""WITH RECURSIVE numbers (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM numbers)
    SELECT n FROM numbers LIMIT {"3" if IS_CONTROL else "(SELECT 3)"}"""


def find_violations() -> list[str]:
    with create_temp_directory() as data_directory, Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
        connection.execute("SET statement_timeout = '5s'")
        try:
            rows = connection.execute(SQL).fetchall()
        except psycopg.Error as error:
            return [f"sqlstate={error.sqlstate}"]
    return [] if rows == [(1,), (2,), (3,)] else [f"{rows=}"]


run_check(find_violations)
