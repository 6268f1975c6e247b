"""Fails if this bug returns: the description of a result with one long name in many columns ends the coordinator.

Trigger: 1,600 stars over a column whose alias has 3 million characters.
Expected: error 54000, and a coordinator that keeps serving.
CONTROL=1 has an alias of 300 characters, and expects the row.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SQL = f"SELECT {', '.join(['a.*'] * 1600)} FROM (SELECT 1 AS {'x' * (300 if IS_CONTROL else 3_000_000)}) a"
EXPECTED_SQLSTATE = "00000" if IS_CONTROL else "54000"


def find_violations() -> list[str]:
    with create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
        try:
            cluster.run_query(SQL)
            sqlstate = "00000"
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        if sqlstate != EXPECTED_SQLSTATE:
            return [f"sqlstate: expected={EXPECTED_SQLSTATE} actual={sqlstate}"]
        cluster.run_query("SELECT 1")
        return []


run_check(find_violations)
