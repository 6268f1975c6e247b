"""An untyped parameter that is compared with character and then returned keeps its trailing spaces, or fails with 0A000.

CONTROL=1 compares with a separate parameter.
"""

import itertools

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

VALUES = ["b", "b ", "b  ", "b    ", "bcde", ""]
COMPARED = "%(other)s" if IS_CONTROL else "%(value)s"
EXPRESSIONS = [
    f"array_replace(ARRAY[name::bpchar], {COMPARED}, %(value)s)",
    f"CASE WHEN name::char(3) = {COMPARED} THEN %(value)s END",
    f"name::char(3) = {COMPARED}, octet_length(%(value)s)",
    f"name::char(3) IN ({COMPARED}, 'c'), %(value)s",
    f"name::char(3) < {COMPARED}, %(value)s LIKE 'b_', ARRAY[%(value)s]",
    f"nullif(name::char(3), {COMPARED}), coalesce(%(value)s, 'c')",
]
# No use observes the padding, so these must succeed.
COMPARISONS = [
    "name::char(3) = %(value)s OR name::char(2) = %(value)s OR %(value)s IS NULL",
    "name::char(3) BETWEEN %(value)s AND %(value)s, name::char(3) IN (%(value)s, 'c'), %(value)s::text",
    "nullif(name::char(3), %(value)s)",
    "array_remove(ARRAY[name::char(3)], %(value)s)",
    "array_position(ARRAY[name::char(3)], %(value)s)",
    "CASE name::char(3) WHEN %(value)s THEN 1 END",
]


def find_violations() -> list[str]:
    violations: list[str] = []
    with (create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster,
          start_postgres() as postgres, cluster.connect() as connection):
        for expression, value in itertools.product(EXPRESSIONS + COMPARISONS, VALUES):
            sql = f"SELECT {expression} FROM (VALUES ('b')) v(name)"
            parameters = {"value": value, "other": value}
            expected = postgres.execute(sql, parameters).fetchall()
            try:
                if (actual := connection.execute(sql, parameters).fetchall()) != expected:
                    violations.append(f"{expression}: {value=} {expected=} {actual=}")
            except psycopg.errors.FeatureNotSupported as error:
                if expression in COMPARISONS or not value.endswith(" "):
                    violations.append(f"{expression}: {value=} {expected=} {error=}")
    return violations


run_check(find_violations)
