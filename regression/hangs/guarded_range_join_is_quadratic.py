"""A subquery under CASE or OR keeps the index of its range join, although a bound has a cast or a division.

CONTROL=1 has no CASE or OR.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
TABLES = {
    "events": {"id": range(ROW_COUNT)},
    "sessions": {"first_id": range(ROW_COUNT), "last_id": [str(index) for index in range(ROW_COUNT)]},
    "settings": {"is_enabled": [True, False]},
}
SUBQUERY = "(SELECT count(*) FROM events e JOIN sessions s ON e.id BETWEEN s.first_id AND s.last_id::bigint)"
SQL = f"SELECT max({SUBQUERY if IS_CONTROL else f'CASE WHEN is_enabled THEN {SUBQUERY} END'}) FROM settings"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            print("\n".join(row[0] for row in connection.execute(f"EXPLAIN {SQL}") if "Join" in row[0]))
            actual: object
            try:
                actual = connection.execute(SQL).fetchall()
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
    return [] if actual == [(ROW_COUNT,)] else [f"expected={[(ROW_COUNT,)]} actual={actual}"]


run_check(find_violations)
