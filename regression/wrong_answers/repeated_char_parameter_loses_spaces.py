"""An untyped parameter that is compared with character and then returned keeps its trailing spaces, or fails with 0A000.

CONTROL=1 compares with a separate parameter.
"""

import contextlib

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

PARAMETERS = {"value": "b ", "other": "b "}
COMPARED = "%(other)s" if IS_CONTROL else "%(value)s"
EXPRESSIONS = [
    f"array_replace(ARRAY[name::bpchar], {COMPARED}, %(value)s)",
    f"CASE WHEN name::char(3) = {COMPARED} THEN %(value)s END",
]


def find_violations() -> list[str]:
    violations: list[str] = []
    with (create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster,
          start_postgres() as postgres, cluster.connect() as connection):
        for expression in EXPRESSIONS:
            sql = f"SELECT {expression} FROM (VALUES ('b')) v(name)"
            expected = postgres.execute(sql, PARAMETERS).fetchall()
            with contextlib.suppress(psycopg.errors.FeatureNotSupported):
                if (actual := connection.execute(sql, PARAMETERS).fetchall()) != expected:
                    violations.append(f"{expression}: {expected=} {actual=}")
    return violations


run_check(find_violations)
