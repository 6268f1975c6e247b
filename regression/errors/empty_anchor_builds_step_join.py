"""A recursive step that joins an empty previous iteration does not evaluate the join key of its other input.

CONTROL=1 stores '3' instead of 'red'.
"""

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SQL = """WITH RECURSIVE r (id) AS (SELECT id FROM nodes WHERE id + 0 > 99
    UNION SELECT n.id FROM r JOIN nodes n ON n.parent::int = r.id) SELECT * FROM r"""


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "nodes").mkdir()
        parent = "3" if IS_CONTROL else "red"
        duckdb.execute(f"COPY (FROM (VALUES (1, '{parent}'), (2, '1')) t(id, parent)) TO '{data}/nodes/a.parquet'")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            try:
                rows = cluster.run_query(SQL)
            except psycopg.Error as error:
                return [f"expected no rows: {error.sqlstate} {error}"]
            return [f"expected no rows: {rows}"] if rows else []


run_check(find_violations)
