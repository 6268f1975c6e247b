"""Promise R2: character(n) beside an untyped parameter gives PostgreSQL's answer.

Trigger: a CASE of character(1) and the untyped parameter 'a', without any padding.
The result type must be the same at Parse and at Bind.
CONTROL=1 casts to text.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TYPE_NAME = "text" if IS_CONTROL else "char(1)"
SQL = f"SELECT CASE WHEN name = 'b' THEN name::{TYPE_NAME} ELSE %s END FROM (VALUES ('b'), ('c')) v(name) ORDER BY name"


def find_violations() -> list[str]:
    with create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
        try:
            rows = cluster.connect().execute(SQL, ["a"]).fetchall()
        except psycopg.Error as error:
            return [f"sqlstate={error.sqlstate} {error.diag.message_primary}"]
        return [] if rows == [("b",), ("a",)] else [f"{rows=}"]


run_check(find_violations)
