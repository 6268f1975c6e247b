"""Filters of the sizes that dashboard tools generate give PostgreSQL's counts, and larger ones are refused."""

import functools
import uuid

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, start_postgres

ROWS = [{"id": index - 500, "trace_id": f"{index:032x}", "service": f"service-{index}"} for index in range(1000)]


def list_keys(key_count: int) -> range:
    return range(-300, 3 * key_count - 300, 3)


def nest_terms(template: str, innermost: str, term_count: int) -> str:
    return functools.reduce(lambda inner, key: template.format(inner=inner, key=key), list_keys(term_count), innermost)


def build_sum(term_count: int) -> str:
    return " + ".join(f"(id = {key})::int" for key in list_keys(term_count)) + " > 0"


def build_conditions() -> dict[str, str]:
    integers = ", ".join(map(str, list_keys(12_000)))
    return {
        "text_in_list": "trace_id IN (" + ", ".join(f"'{abs(key):032x}'" for key in list_keys(34_000)) + ")",
        "uuid_in_list": "trace_id::uuid IN (" + ", ".join(f"'{uuid.UUID(int=7 * key)}'" for key in range(12_000)) + ")",
        "integer_in_list": "id IN (" + ", ".join(map(str, list_keys(100_000))) + ")",
        # The second list has the plan of the first.
        "wide_elements": f"nullif(id, 1)::smallint NOT IN ({integers}, 5000000000, 7)",
        "cached_plan": f"nullif(id, 1)::smallint NOT IN ({integers}, 5000000000, 1000000)",
        "null_element": f"id NOT IN ({integers}, NULL)",
        "decimal_element": f"id IN ({integers}, 1.0, 1.5)",
        "array": f"id < ALL (ARRAY[{integers}])",
        "alternation": "service ~ '^(" + "|".join(f"service-{key}" for key in list_keys(2500)) + ")$'",
        "parenthesized_or": nest_terms("({inner} OR id = {key})", "id = 1", 2000),
        "alternating_operators": nest_terms("({inner} OR id = {key}) AND id <> {key} + 30", "id = 1", 490),
        "nested_case": nest_terms("CASE WHEN id = {key} THEN {key} ELSE {inner} END", "0", 990) + " > 0",
        "long_sum": build_sum(990),
    }


def count_rows(connection: psycopg.Connection, condition: str) -> object:
    try:
        return connection.execute(f"SELECT count(*) FROM events WHERE {condition}").fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as directory, start_postgres() as postgres:
        (directory / "events").mkdir()
        pq.write_table(pa.Table.from_pylist(ROWS), directory / "events" / "part.parquet")
        postgres.execute("CREATE TABLE events (id bigint, trace_id text, service text)")
        postgres.cursor().executemany("INSERT INTO events VALUES (%(id)s, %(trace_id)s, %(service)s)", ROWS)
        cases = [(name, condition, count_rows(postgres, condition)) for name, condition in build_conditions().items()]
        cases += [("deep_sum", build_sum(1001), "54001"),
                  ("deep_parentheses", nest_terms("({inner} OR id = {key})", "id = 1", 5001), "54001")]
        with Cluster(directory, "--workers", "1") as cluster, cluster.connect() as connection:
            return [f"{name}: expected={expected} actual={actual}" for name, condition, expected in cases
                    if (actual := count_rows(connection, condition)) != expected]


run_check(find_violations)
