"""array_remove of a character(n) array accepts a string of another type, which it only compares.

CONTROL=1 casts that string to character(3).
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TYPE_NAMES = ["char(3)"] if IS_CONTROL else ["text", "varchar", "bpchar", "char(2)"]


def find_violations() -> list[str]:
    violations: list[str] = []
    with (create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "256MB") as cluster,
          start_postgres() as postgres):
        for type_name in TYPE_NAMES:
            sql = f"SELECT array_remove(ARRAY['USD'::char(3), 'EUR'::char(3)], name::{type_name}) FROM (VALUES ('USD')) v(name)"
            expected = postgres.execute(sql).fetchall()
            try:
                if (actual := cluster.run_query(sql)) != expected:
                    violations.append(f"{type_name}: {expected=} {actual=}")
            except psycopg.Error as error:
                violations.append(f"{type_name}: {expected=} sqlstate={error.sqlstate}")
    return violations


run_check(find_violations)
