"""Runs each aggregate and window function on long values, long constants and many calls, on one small worker.

A statement may succeed, time out or exceed a limit. The worker must keep running, stop the statement, and then hold no more than its
reservations. SEED and ROUND_COUNT extend the search.
"""

import os
import random
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, wait_until
from heap_probe import measure_live_heap, sum_metrics

SEED = int(os.environ.get("SEED", "1"))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "2"))
ACCEPTED_SQLSTATES = ("53200", "54000", "57014")
RELEASE_TIMEOUT_SECONDS = 30
SLACK_BYTES = 16 << 20

TEXTS = ["body", "body", "body", "repeat('x', 10000000)", "repeat('x', 300000)"]
VALUES = [*TEXTS, "ARRAY[body]", "to_jsonb(body)"]
NUMBERS = ["power(10::numeric, 16000) + id", "power(1.1::float8, id % 2500)", "power(0.1::numeric, id % 40) * id"]
AGGREGATES = [
    "min({ordered})", "max({ordered})", "any_value({value})", "max_by({value}, id)", "min_by(id, {value})", "max_by({value}, {value})",
    "count({value})", "approx_count_distinct({value})", "array_agg({value})", "string_agg({text}, ',')", "string_agg(id::text, {text})",
    "json_agg({value})", "jsonb_agg({value})", "json_object_agg({text}, id)", "jsonb_object_agg(id, {value})",
    "sum({number})", "avg({number})", "var_pop({number})", "approx_percentile(power(1.3::float8, id % 2500), 0.5)",
]
GROUP_ONLY_CALLS = [
    "count(DISTINCT {value})", "array_agg(DISTINCT {value})", "string_agg(DISTINCT {text}, ',')", "array_agg(id ORDER BY {value})",
    "(array_agg({value} ORDER BY id))[1]", "mode() WITHIN GROUP (ORDER BY {value})", "percentile_disc(0.5) WITHIN GROUP (ORDER BY {value})",
    "percentile_disc(array_fill(0.5::float8, ARRAY[1000])) WITHIN GROUP (ORDER BY {text})",
    "percentile_cont(array_fill(0.5::float8, ARRAY[500000])) WITHIN GROUP (ORDER BY id)",
]
WINDOW_ONLY_CALLS = [
    "lag({value}, id::int % 977)", "lead(body, 1, {text})", "lag({value}) IGNORE NULLS", "first_value({value})", "last_value({value})",
    "nth_value({value}, 1 + id::int % 500)", "dense_rank()", "cume_dist()",
]
GROUPINGS = ["", "GROUP BY id % 3", "GROUP BY id % 1000", "GROUP BY id", "GROUP BY body", "GROUP BY ROLLUP (id % 3, id % 5)"]
WINDOW_ORDERS = ["ORDER BY id", "ORDER BY id", "PARTITION BY id % 3 ORDER BY id", "ORDER BY body", "PARTITION BY body ORDER BY id"]
FRAMES = [
    "", "ROWS 4000 PRECEDING", "ROWS BETWEEN 3 PRECEDING AND 3 FOLLOWING", "ROWS BETWEEN 100 PRECEDING AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW", "GROUPS 3000 PRECEDING EXCLUDE TIES",
]


def list_bodies_by_table() -> dict[str, list[str]]:
    return {
        "one_very_long": ["z" * 10_000_000 if index == 4000 else f"line {index}" for index in range(10_000)],
        "one_long": ["z" * 300_000 if index == 4000 else f"line {index}" for index in range(10_000)],
        "all_long": [f"{index}" + "z" * 1_000_000 for index in range(150)],
        "all_very_long": [f"{index}" + "z" * 20_000_000 for index in range(4)],
        "repeated": [f"{index}" + "z" * 20_000 for index in range(3)] * 3000,
        "skewed": [f"{index}" + "z" * 1_000_000 for index in range(80)] + [f"line {index}" for index in range(50_000)],
    }


def write_tables(data: Path) -> list[str]:
    bodies_by_table = list_bodies_by_table()
    for name, bodies in bodies_by_table.items():
        (data / name).mkdir()
        pq.write_table(pa.table({"id": range(len(bodies)), "body": bodies}), data / name / "0.parquet",
                       use_dictionary=name == "repeated", write_batch_size=4, compression="zstd")
    return list(bodies_by_table)


def generate_statements(generator: random.Random, table_names: list[str]) -> Iterator[str]:
    for is_window, templates in ROUND_COUNT * [(False, AGGREGATES + GROUP_ONLY_CALLS), (True, AGGREGATES + WINDOW_ONLY_CALLS)]:
        for template in templates:
            window = f" OVER ({generator.choice(WINDOW_ORDERS)} {generator.choice(FRAMES)})" if is_window else ""
            calls = [
                each.format(value=generator.choice(VALUES), ordered=generator.choice(VALUES[:-1]), text=generator.choice(TEXTS),
                            number=generator.choice(NUMBERS)) + window
                for each in [template, *generator.choices(templates, k=generator.choice([0, 0, 0, 7]))]]
            counts = ", ".join(f"count(result{index})" for index in range(len(calls)))
            items = ", ".join(f"{call} AS result{index}" for index, call in enumerate(calls))
            yield f"SELECT {counts} FROM (SELECT {items} FROM {generator.choice(table_names)} {'' if is_window else generator.choice(GROUPINGS)}) results"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        table_names = write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster, cluster.connect() as connection:
            worker = cluster.list_nodes("worker")[0]

            def measure_unreserved_bytes() -> float:
                reserved_bytes = sum_metrics(worker["http_port"], "sluice_memory_used_bytes")
                heap_bytes = measure_live_heap(worker["pid"])
                return heap_bytes - max(reserved_bytes, sum_metrics(worker["http_port"], "sluice_memory_used_bytes"))

            connection.execute("SELECT count(DISTINCT id) FROM one_long")
            idle_bytes = measure_unreserved_bytes()
            connection.execute("SET statement_timeout = '1s'")
            for sql in generate_statements(random.Random(SEED), table_names):
                try:
                    connection.execute(sql)
                except psycopg.Error as error:
                    if error.sqlstate not in ACCEPTED_SQLSTATES:
                        return [f"{sql}: sqlstate={error.sqlstate} {error}"]
                try:
                    if not wait_until(lambda: sum_metrics(worker["http_port"], "sluice_live_instances") == 0, RELEASE_TIMEOUT_SECONDS):
                        return [f"{sql}: an instance still runs after timeout_seconds={RELEASE_TIMEOUT_SECONDS}"]
                except OSError as error:
                    return [f"{sql}: the worker has ended: {error}"]
            if any("OutOfMemoryError" in path.read_text() for path in cluster.state_directory.glob("*/node.log")):
                return ["a node has had an OutOfMemoryError"]
            # A load of the cache may outlive its statement.
            if not wait_until(lambda: measure_unreserved_bytes() - idle_bytes <= SLACK_BYTES, RELEASE_TIMEOUT_SECONDS):
                return [f"the worker holds unreserved_bytes={measure_unreserved_bytes() - idle_bytes:.0f}"]
    return []


run_check(find_violations)
