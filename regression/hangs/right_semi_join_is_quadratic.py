"""A correlated EXISTS with a further condition stops at an outer row's first match, also if the outer input is the
smaller one.

CONTROL=1 exchanges the tables.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNTS = {"orders": 100_000, "events": 400_000}
OUTER, INNER = ("events", "orders") if IS_CONTROL else ("orders", "events")
SQL = f"SELECT count(*) FROM {OUTER} o WHERE EXISTS (SELECT 1 FROM {INNER} i WHERE i.region = o.region AND i.id <> o.id)"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for name, row_count in ROW_COUNTS.items():
            (data / name).mkdir()
            columns = {"id": range(row_count), "region": [index % 4 for index in range(row_count)]}
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            actual: object
            try:
                actual = connection.execute(SQL).fetchall()
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
    expected = [(ROW_COUNTS[OUTER],)]
    return [] if actual == expected else [f"expected={expected} actual={actual}"]


run_check(find_violations)
