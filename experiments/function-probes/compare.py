"""Compares every function, operator and cast of PostgreSQL with Sluice on boundary values.

Usage: python compare.py POSTGRES_DSN SLUICE_DSN [SEED [FORM]], where FORM is a key of STATEMENT_BUILDERS.
Prints each statement for which both return a value and the values
differ, or which only Sluice answers, and then the count of each verdict. PostgreSQL needs the locale C.UTF-8.
"""

import collections
import itertools
import math
import random
import sys
from collections.abc import Iterator

import psycopg

MAX_CALLS_PER_SIGNATURE = 120
TEXTS = ["", " ", "a", "abc", "Hello, World", "  a b  ", "ÀÉß İ", "日本語😀", "a,b,,c", "%", "_b%", "\\", "'\"", "1", "-1.50", "1e3", "a\nb",
         "day", "month", "week", "epoch", "year", "hour", "second", "century", "UTC", "Asia/Kolkata", "America/New_York", "+03", "g", "i",
         "hex", "base64", "escape", "UTF8", "(a|b)(c)?", "^\\w+", "2024-02-29", "YYYY-MM-DD HH24:MI:SS.US", "FMDay IW Q J", "999D99S", "FM0.00"]
DOCUMENTS = ["null", "true", "0", "-1.50", "1e2", '""', '"a\\u00e9\\n"', "[]", "{}", '[1, null, "a", [2]]',
             '{"b": 1, "a": {"a": null, "c": [1, 2]}}', '{"a": 1, "a": 2}']
VALUES_BY_TYPE = {
    "bool": ["true", "false"],
    "int2": ["0", "1", "-1", "7", "32767", "-32768"],
    "int4": ["0", "1", "-1", "2", "3", "-3", "12", "33", "64", "2024", "2147483647", "-2147483648"],
    "int8": ["0", "1", "-1", "7", "-10", "1024", "4294967296", "9223372036854775807", "-9223372036854775808"],
    "float4": ["0", "-0", "1", "-2.5", "0.1", "16777217", "3.4e38", "1e-45", "NaN", "Infinity"],
    "float8": ["0", "-0", "1", "-1", "0.5", "-2.5", "0.1", "59.9999995", "1e15", "1.7e308", "5e-324", "NaN", "Infinity", "-Infinity"],
    "numeric": ["0", "0.00", "1", "-1", "0.5", "-2.5", "10", "1.005", "123456.789", "0.000000001", "99999999999999999999"],
    "text": TEXTS,
    "bytea": ["", "a", "\\x00ff", "\\xe697a5", "abcabc"],
    "date": ["2024-02-29", "2023-12-31", "2021-01-03", "1970-01-01", "0001-01-01", "0044-03-15 BC", "12000-01-31", "infinity", "-infinity"],
    "time": ["00:00", "12:30:45.5", "23:59:59.999999", "24:00"],
    "timestamp": ["2024-02-29 23:59:59.999999", "2024-03-10 02:30", "2024-11-03 01:30", "1969-12-31 23:59:59.5", "2000-01-31 00:00",
                  "0001-01-01 00:00 BC", "infinity"],
    "timestamptz": ["2024-02-29 23:59:59.999999+00", "2024-03-10 07:00+00", "2024-11-03 05:30+00", "2024-11-03 06:30+00",
                    "1969-12-31 23:59:59.5+00", "1880-01-31 00:00+00", "0001-01-01 00:00+00 BC", "-infinity"],
    "interval": ["0", "1 day", "-1 mon", "24 hours", "15 minutes", "1 year 2 mons -3 days 04:05:06.789", "-35 days 25:00", "0.000001 seconds",
                 "178000000 years"],
    "uuid": ["00000000-0000-0000-0000-000000000000", "f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "json": DOCUMENTS,
    "jsonb": DOCUMENTS,
    "_int4": ["{}", "{1}", "{3,NULL,1,3}", "{{1,2},{3,4}}"],
    "_text": ["{}", "{a}", "{a,c,0}", '{"",NULL,"a b"}', "{-1}"],
}
SUBSTITUTES = {"anyarray": ["_int4", "_text"], "anycompatiblearray": ["_int4"], "anycompatible": ["int4"], "anynonarray": ["int4", "date"],
               "anyelement": list(VALUES_BY_TYPE), "any": list(VALUES_BY_TYPE)}
TYPE_NAMES_SQL = "ARRAY(SELECT typname::text FROM unnest({}) WITH ORDINALITY a (id, n) JOIN pg_type t ON t.oid = id ORDER BY n)"
SIGNATURES_SQL = f"""
SELECT quote_ident(proname) || '(' || array_to_string(array_fill('{{}}'::text, ARRAY[pronargs]), ', ') || ')',
       {TYPE_NAMES_SQL.format("proargtypes::oid[]")}
FROM pg_proc p WHERE prokind IN ('f', 'a') AND provolatile <> 'v' AND pronargs > 0 AND proname !~ '^(pg_|has_|hash|_)'
UNION ALL
SELECT CASE WHEN oprleft = 0 THEN '' ELSE '{{}} ' END || oprname || ' {{}}', {TYPE_NAMES_SQL.format("ARRAY[oprleft, oprright]")} FROM pg_operator
ORDER BY 1, 2
"""


def list_signatures(postgres: psycopg.Connection) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yields the template and the argument types of each call whose types have values."""
    for template, type_names in postgres.execute(SIGNATURES_SQL).fetchall():
        for types in itertools.product(*(SUBSTITUTES.get(name, [name]) for name in type_names)):
            if all(name in VALUES_BY_TYPE for name in types):
                yield template, types
    for source, target in itertools.product(VALUES_BY_TYPE, repeat=2):
        yield "{}::" + format_type(target), (source,)


def format_type(name: str) -> str:
    return name[1:] + "[]" if name.startswith("_") else name


def list_literals(type_name: str) -> list[str]:
    texts = ["'" + value.replace("'", "''") + "'" for value in VALUES_BY_TYPE[type_name]]
    return [f"({text}::{format_type(type_name)})" for text in [*texts, "NULL"]]


def build_constant_call(template: str, arguments: tuple[str, ...], _: random.Random) -> str:
    return "SELECT " + template.format(*arguments)


def build_untyped_call(template: str, arguments: tuple[str, ...], generator: random.Random) -> str:
    """Removes the cast of one argument, so that the overload rules decide its type."""
    index = generator.randrange(len(arguments))
    return "SELECT " + template.format(*arguments[:index], arguments[index].rpartition("::")[0] + ")", *arguments[index + 1:])


def build_column_call(template: str, arguments: tuple[str, ...], generator: random.Random) -> str:
    """Passes some arguments as columns, which also have a row of NULLs, so that the call is not folded."""
    column_index = generator.randrange(len(arguments))
    names = [f"c{index}" for index in range(len(arguments))]
    operands = [name if index == column_index or generator.random() < 0.5 else arguments[index] for index, name in enumerate(names)]
    rows = ", ".join(f"({', '.join(row)})" for row in (arguments, ["NULL"] * len(arguments), arguments))
    return f"SELECT {template.format(*operands)} FROM (VALUES {rows}) t ({', '.join(names)})"


STATEMENT_BUILDERS = {"constants": build_constant_call, "untyped": build_untyped_call, "columns": build_column_call}


def fetch_texts(connection: psycopg.Connection, sql: str) -> list[bytes | None] | str:
    """Returns the text of each row, or the SQLSTATE of the error."""
    try:
        result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    return [result.get_value(row, 0) for row in range(result.ntuples)] if result else []


def differs_in_last_bits(expected: list[bytes | None], actual: list[bytes | None]) -> bool:
    try:
        left, right = float(expected[0] or ""), float(actual[0] or "")
    except (ValueError, IndexError):
        return False
    return len(expected) == len(actual) == 1 and left != right and math.isclose(left, right, rel_tol=1e-15)


def main() -> None:
    generator = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
    build_statement = STATEMENT_BUILDERS[sys.argv[4] if len(sys.argv) > 4 else "constants"]
    counts: collections.Counter[str] = collections.Counter()
    with (psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None) as postgres,
          psycopg.connect(sys.argv[2], autocommit=True, prepare_threshold=None) as sluice):
        for connection in (postgres, sluice):
            connection.execute("SET TimeZone = 'America/New_York'; SET statement_timeout = '2s'")
        for template, types in list_signatures(postgres):
            literals = [list_literals(name) for name in types]
            calls = {build_statement(template, tuple(map(generator.choice, literals)), generator) for _ in range(MAX_CALLS_PER_SIGNATURE)}
            for call in sorted(calls):
                # A series may be endless.
                sql = f"{call} LIMIT 50"
                actual = fetch_texts(sluice, sql)
                if actual in ("42883", "42846"):
                    break
                # These errors are limits, at which PostgreSQL would allocate gigabytes.
                expected = actual if actual in ("54000", "0A000") else fetch_texts(postgres, sql)
                if isinstance(actual, str):
                    verdict = "refused" if isinstance(expected, str) else "only_postgres_answers"
                elif isinstance(expected, str):
                    verdict = "only_sluice_answers"
                else:
                    verdict = "equal" if actual == expected else "last_bits" if differs_in_last_bits(expected, actual) else "different"
                counts[verdict] += 1
                if verdict not in ("equal", "refused") or actual == "XX000":
                    print(verdict, repr(call), f"expected={str(expected)[:200]} actual={str(actual)[:200]}", sep="\t", flush=True)
    print(dict(counts))


main()
