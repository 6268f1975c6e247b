"""R2, R4: the name of a table or type in a string is parsed as in PostgreSQL, and format_type shows modifiers.

CONTROL=1 uses the displayed names.
"""

import datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TABLE = pa.table({
    "id": [5, 10, 20],
    "name": ["apple", "Banana", "Apple"],
    "is_active": [True, False, None],
    "created": [datetime.datetime(2024, 1, day, 5) for day in (1, 2, 3)],
    "tags": [["a", "b"], ["c", "d"], ["e", "f"]],
    "ratio": pa.array([0.1, 0.5, 1.5], pa.float32()),
})
POSTGRES_COLUMNS = "id bigint, name text, is_active boolean, created timestamp, tags text[], ratio real"
# Each statement, and its form without the trigger.
STATEMENTS = [
    ("SELECT oid::regclass::text, pg_table_is_visible(oid), to_regclass(quote_ident(relname)) = oid FROM pg_class WHERE relname = 'My Table'",
     "SELECT oid::regclass::text, pg_table_is_visible(oid) FROM pg_class WHERE relname = 'samples'"),
    ("""SELECT to_regtype(x)::text FROM unnest(ARRAY['"char"', 'char varying(2)', '_int4', 'INT ARRAY', 'int[3][]', 'float(3)', 'float(30)',
        'timestamp(3) with time zone', 'Double  Precision', 'numeric(10, 2)[]', '"int4"', '"integer"', 'interval day to second']) x""",
     "SELECT to_regtype('integer[]')::text"),
    ("SELECT format_type(1042, 7), format_type(1114, 3), format_type(1015, 8), format_type(99999, -1), format_type(23, 5)",
     "SELECT format_type(1114, -1)"),
    ("SELECT to_regclass('SAMPLES')::text, to_regclass('Public.Samples')::text",
     "SELECT to_regclass('samples')::text, to_regclass('public.samples')::text"),
    ("SELECT to_regclass('\"public.samples\"')::text",
     "SELECT to_regclass('\"public\".\"samples\"')::text"),
    ("SELECT to_regtype('TEXT')::text, to_regtype('varchar(3)')::text, to_regtype('char')::text",
     "SELECT to_regtype('text')::text, to_regtype('varchar')::text"),
    ("SELECT attname FROM pg_attribute WHERE attrelid = 'samples'::regclass AND atttypid::regtype IN ('int8', 'bool') ORDER BY 1",
     "SELECT attname FROM pg_attribute WHERE attrelid = 'samples'::regclass AND atttypid::regtype IN ('bigint', 'boolean') ORDER BY 1"),
    ("SELECT id FROM samples WHERE pg_typeof(created) NOT IN ('timestamp', 'timestamptz') ORDER BY 1",
     "SELECT id FROM samples WHERE pg_typeof(created) NOT IN ('timestamp without time zone', 'date') ORDER BY 1"),
    ("SELECT attname FROM pg_attribute WHERE attrelid::regclass IN ('public.samples', 'pg_catalog.pg_am') AND attname = 'id'",
     "SELECT attname FROM pg_attribute WHERE attrelid::regclass IN ('samples', 'pg_class') AND attname = 'id'"),
    ("SELECT format_type(1043, 14), format_type(1231, 655366)",
     "SELECT format_type(1043, NULL), format_type(1700, 655366)"),
    ("""SELECT tablename, has_table_privilege(tablename, 'select'), tablename::text::regclass::text FROM pg_tables
        WHERE tablename IN ('2024', 'samples') ORDER BY 1""",
     "SELECT has_table_privilege(tablename, 'select') FROM pg_tables WHERE tablename = 'samples'"),
    ("SELECT has_schema_privilege(NULL::text, 'usage'), pg_type_is_visible(NULL), pg_table_is_visible(999999), pg_get_userbyid(NULL)",
     "SELECT has_schema_privilege('public', 'usage'), pg_type_is_visible(23)"),
    ("SELECT '999999'::regclass::oid, ('{999999}'::regclass[])[1]::oid", "SELECT 999999::regclass::oid"),
    ("SELECT has_table_privilege(999999::oid, 'select')",
     "SELECT has_table_privilege('samples', 'select')"),
]


def fetch_text_rows(connection: psycopg.Connection, sql: str) -> list[list[bytes | None]]:
    result = connection.execute(sql).pgresult
    return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory, start_postgres() as postgres:
        for name in ("samples", "My Table", "2024"):
            (data_directory / name).mkdir()
            pq.write_table(TABLE, data_directory / name / "0.parquet")
            postgres.execute(f'CREATE TABLE "{name}" ({POSTGRES_COLUMNS})')
        with postgres.cursor().copy("COPY samples FROM STDIN") as copy:
            for row in TABLE.to_pylist():
                copy.write_row(list(row.values()))
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            for statement, control_statement in STATEMENTS:
                sql = control_statement if IS_CONTROL else statement
                expected = fetch_text_rows(postgres, sql)
                try:
                    actual = fetch_text_rows(connection, sql)
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
            # PostgreSQL fails for a name that needs quotes. Here, the list has every table.
            listed_sql = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public' AND has_table_privilege(tablename, 'select')"
            if (table_count := connection.execute(listed_sql).fetchall()[0][0]) != 3:
                violations.append(f"{listed_sql}: {table_count=}")
    return violations


run_check(find_violations)
