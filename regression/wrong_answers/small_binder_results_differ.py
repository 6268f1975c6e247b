"""Rare constructs give PostgreSQL's result. Only those of MAY_REFUSE_PATTERN may give 0A000 instead.

CONTROL=1 uses ASCII text, a finite bound, a text key, integer positions, char and an octal escape.
"""

import re

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TABLE = pa.table({"name": ["Émile"], "code": ["a"]})
POSTGRES_COLUMNS = "name text, code text"
MAY_REFUSE_PATTERN = re.compile("COLLATE|substring")
STATEMENTS = [
    ('SELECT lower(mode() WITHIN GROUP (ORDER BY name COLLATE "C")) FROM samples', "SELECT lower(code) FROM samples"),
    ('SELECT upper(n) FROM (SELECT name COLLATE "POSIX" AS n FROM samples) t', "SELECT upper(code) FROM samples"),
    ("SELECT daterange('-infinity', NULL, '()') && daterange(NULL, '-infinity', '(]')", "SELECT daterange('2020-01-01', NULL, '()') && daterange(NULL, '2020-01-01', '(]')"),
    ("SELECT json_object_agg(1, code::char(3)) ->> '1' FROM samples", "SELECT json_object_agg(1, code) ->> '1' FROM samples"),
    ('SELECT lower(name COLLATE "C") FROM samples', 'SELECT lower(code COLLATE "C") FROM samples'),
    ("""SELECT count(*) FROM samples WHERE name COLLATE "C" ILIKE 'émile'""",
     """SELECT count(*) FROM samples WHERE code COLLATE "C" ILIKE 'A'"""),
    ("SELECT daterange('-infinity', '2020-01-01', '()') @> '-infinity'::date",
     "SELECT daterange('2000-01-01', '2020-01-01', '()') @> '2000-01-01'::date"),
    ("SELECT json_object_agg(code::char(3), 1) FROM samples", "SELECT json_object_agg(code, 1) FROM samples"),
    ("SELECT jsonb_object_agg(code::char(3), 1) FROM samples", "SELECT jsonb_object_agg(code, 1) FROM samples"),
    ("SELECT substring(name FROM '2' FOR '3') FROM samples", "SELECT substring(name FROM 2 FOR 3) FROM samples"),
    ("SELECT character 'abc'", "SELECT char 'abc'"),
    (r"SELECT ascii(E'\v')", r"SELECT ascii(E'\013')"),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory, start_postgres() as postgres:
        (data_directory / "samples").mkdir()
        pq.write_table(TABLE, data_directory / "samples" / "0.parquet")
        postgres.execute(f"CREATE TABLE samples ({POSTGRES_COLUMNS})")
        with postgres.cursor().copy("COPY samples FROM STDIN") as copy:
            for row in TABLE.to_pylist():
                copy.write_row(list(row.values()))
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            for session in (postgres, connection):
                session.execute("SET TimeZone = 'America/New_York'")
            for statement, control_statement in STATEMENTS:
                sql = control_statement if IS_CONTROL else statement
                expected = postgres.execute(sql).fetchall()
                try:
                    actual = connection.execute(sql).fetchall()
                except psycopg.errors.FeatureNotSupported:
                    actual = expected if MAY_REFUSE_PATTERN.search(sql) else "0A000"
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
            sql = """SELECT lower(code) FROM samples WHERE name COLLATE "C" > 'z' ORDER BY lower(name) COLLATE "C" """
            if (actual := connection.execute(sql).fetchall()) != [("a",)]:
                violations.append(f"{sql}: expected=a {actual=}")
    return violations


run_check(find_violations)
