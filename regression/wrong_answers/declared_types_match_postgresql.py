"""Parameters of type bpchar, and casts to numeric below USING, give the values of a PostgreSQL server.

CONTROL=1 declares the parameters as text, and leaves out the casts to plain numeric.
"""

import re

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

# bpchar, bpchar[], varchar, varchar[] and two unspecified types.
PARAMETER_OIDS = [25, 1009, 25, 1009, 0, 0] if IS_CONTROL else [1042, 1014, 1043, 1015, 0, 0]
PARAMETER_VALUES = [b"a", b"{a,b}", b"a ", b'{"a "}', b"a ", b'{"a "}']
STRING_EXPRESSIONS = [
    "$1", "$2", "$1 = 'a '", "'a ' > $1", "$1 IN ('a ', 'b')", "'a ' IN ($1, 'b')", "$1 BETWEEN 'a ' AND 'b'",
    "$1 IS DISTINCT FROM 'a '", "nullif($1, 'a ')", "CASE $1 WHEN 'a ' THEN 1 END", "$1 = 'a '::text",
    "$1 = 'a'::char(3)", """$1 = ANY ('{"a "}')""", "$1 = ANY (ARRAY['a '])", "'a ' = ANY ($2)", "($2)[1] = 'a '",
    """$2 = '{"a ",b}'""", """$2 @> '{"a "}'""", "array_position($2, 'a ')", "($1, 1) = ('a ', 1)",
    "(SELECT value = 'a ' FROM (SELECT $1 AS value) t)", "(SELECT count(*) FROM unnest($2) e WHERE e = 'a ')",
    "coalesce($1, 'b') = 'a '", "(SELECT max($1) = 'a ')", "lower($1) = 'a '", "$1::text = 'a '", "$1 || ' '",
    "$1 LIKE 'a '", "'a' LIKE $1", "concat($1, $2)", "to_json($1)", "to_json($2)", "octet_length($1)", "$1::char(3)",
    "array_to_string($2, ' ')", "pg_typeof($1)", "pg_typeof($2)", "'a ' = ANY ($2::bpchar[])",
    "'a ' = ANY ('{a}'::bpchar[])", "(SELECT ARRAY['a'::char(3)])::bpchar[]",
    "$1 = $5", "$2 = $6", "array_remove($2, $5)",
    "array_append($2, 'c d')", "array_remove($2, 'a ')", "array_replace($2, 'a ', 'c')", "$2 || '{c, NULL}'",
    "coalesce(ARRAY['a'::char(3)], '{}')", "'a'::char(2) = ANY ($4::text[])",
    "(SELECT count(*) FROM names WHERE lower(name) = 'b'::char(2) OR name = ANY ($4::text[]))",
    *(f"(SELECT string_agg(name, ',' ORDER BY name) FROM names WHERE {condition})"
      for condition in ("name = $1", "name > $1", "name = ANY ($2)", "name IN ($1, 'b')", "name = $1 OR name = $3")),
]
# These need a varchar type, or a bpchar that stores trailing spaces, so error 0A000 is also accepted.
UNSUPPORTED_EXPRESSIONS = [
    "$1 = $3", "$1 = 'a '::varchar", "$1 = ANY ($4)", "$1 = ANY ($4::bpchar[])", "'a'::char(2) = ANY ($4)",
    "array_append($2, $5)", "$2 || $6", "coalesce(NULL::bpchar[], $6)", "coalesce($5, $1)",
    "array_append($2, 'c ')", "array_prepend('c ', $2)", "array_replace($2, 'a', 'c ')", """$2 || '{"c "}'""",
    """coalesce(NULL::bpchar[], '{"c "}')""", """$2 WHERE false UNION ALL SELECT '{"c "}'""", "nullif('c ', $1)",
    "array_position($2, 'a '::text)", "array_remove($2, 'a '::text)", "$3 = ANY ($2)", "ARRAY['a'::char(3)] || '{c}'",
    "CASE WHEN false THEN 'b'::char(1) ELSE $5 END", "nullif($5, 'b'::char(3))", "ARRAY['a'::char(3)] || 'b'::text",
    "array_prepend('a'::char(3), ARRAY['b'])", "array_remove(ARRAY['a'::char(3)], 'b'::text)",
]
NUMERIC_RELATIONS = [
    "VALUES (amount)", "VALUES (amount::numeric)", "VALUES (amount), (amount)", "VALUES (amount), (amount::numeric)",
    "VALUES (amount::numeric, amount)", "VALUES (amount, amount::numeric)", "VALUES (total::numeric(11, 2))",
    "VALUES (total::numeric(11, 2)), (total::numeric(11, 2))", "VALUES (coalesce(amount, amount::numeric))",
    "VALUES (7::numeric(10, 2)::numeric)", "VALUES (amount), (NULL)", "VALUES (amounts[1])",
    "SELECT list[1] FROM (SELECT amounts::numeric[] AS list) c", "SELECT unnest(amounts)",
]


def run_query(connection: psycopg.Connection, sql: str) -> bytes | None:
    """Returns the first value, or the SQLSTATE. Only the parameters that `sql` names are sent."""
    indexes = sorted({int(number) - 1 for number in re.findall(r"\$(\d)", sql)})
    renumbered_sql = re.sub(r"\$(\d)", lambda match: f"${indexes.index(int(match[1]) - 1) + 1}", sql)
    result = connection.pgconn.exec_params(
        renumbered_sql.encode(), [PARAMETER_VALUES[index] for index in indexes],
        [PARAMETER_OIDS[index] for index in indexes])
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)


def find_violations() -> list[str]:
    cases = [(f"SELECT {expression}", expression in UNSUPPORTED_EXPRESSIONS)
             for expression in STRING_EXPRESSIONS + UNSUPPORTED_EXPRESSIONS]
    for relation in NUMERIC_RELATIONS:
        right_input = re.sub(r"::numeric(\[]|(?!\())", "", relation) if IS_CONTROL else relation
        cases.append((
            "SELECT k FROM (SELECT amount, amount + amount - amount AS total, ARRAY[amount] AS amounts"
            " FROM (SELECT 7::numeric(10, 2) AS amount) o) p,"
            f" LATERAL (SELECT k FROM (VALUES (7)) a (k) JOIN ({right_input}) b (k) USING (k)) t", False))
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        postgres.execute("CREATE TABLE names (name) AS VALUES ('a'), ('a '), ('b')")
        (data / "names").mkdir()
        pq.write_table(pa.table({"name": ["a", "a ", "b"]}), data / "names/1.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster, cluster.connect() as connection:
            for sql, may_be_unsupported in cases:
                expected, actual = run_query(postgres, sql), run_query(connection, sql)
                if actual != expected and not (may_be_unsupported and actual == b"0A000"):
                    violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
