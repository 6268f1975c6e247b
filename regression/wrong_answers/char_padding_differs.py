"""Promise R2: an array of character(n) that is combined with text loses its padding, and nullif pads its literal.

CONTROL=1 casts to text instead of character(3). Error 0A000 is accepted.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TYPE_NAME = "text" if IS_CONTROL else "char(3)"
EXPRESSIONS = [f"array_append(ARRAY[name::{TYPE_NAME}], name)", f"nullif('a', name::{TYPE_NAME})"]


def find_violations() -> list[str]:
    violations: list[str] = []
    with (create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster,
          start_postgres() as postgres):
        for expression in EXPRESSIONS:
            sql = f"SELECT {expression} FROM (VALUES ('b')) v(name)"
            expected = postgres.execute(sql).fetchall()
            with contextlib.suppress(psycopg.errors.FeatureNotSupported):
                if (actual := cluster.run_query(sql)) != expected:
                    violations.append(f"{expression}: {expected=} {actual=}")
    return violations


run_check(find_violations)
