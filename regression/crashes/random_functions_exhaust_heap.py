"""Runs the build's scalar and set-returning functions on long values and constants, in many columns and terms and in each result format.

A statement may succeed or fail, but not with an internal error. Both small nodes must keep running, stop the statement, and then hold
no more than their reservations. SEED, STATEMENT_COUNT and STATEMENT_TIMEOUT extend the search; about 500 statements call each overload once.
"""

import contextlib
import dataclasses
import http.client
import json
import os
import random
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, wait_until
from heap_probe import measure_live_heap, sum_metrics

SEED = int(os.environ.get("SEED", "1"))
STATEMENT_COUNT = int(os.environ.get("STATEMENT_COUNT", "200"))
STATEMENT_TIMEOUT = os.environ.get("STATEMENT_TIMEOUT", "1s")
CLIENT_COUNT = 3
RELEASE_TIMEOUT_SECONDS = 60
SLACK_BYTES = 16 << 20
MAX_STATEMENT_LENGTH = 3_500_000
MAX_READ_BYTES = 64 << 20

LENGTHS_BY_TABLE = {
    "short_rows": [index % 20 for index in range(5000)],
    "medium_rows": [4000] * 3000,
    "long_rows": [200_000 + index for index in range(100)],
    "one_long_row": [1_000_000 if index == 1500 else 10 for index in range(3000)],
    "very_long_rows": [3_000_000] * 3,
    "longest_row": [12_000_000],
}
CONSTANT_LENGTHS = [4000, 200_000, 1_000_000, 3_000_000, 12_000_000]
# Each has a prefix, a unit that is repeated, and a suffix.
DOCUMENTS = [("[", "1,", "1]"), ("[", "[],", "1]"), ("[", '{"a":1},', "1]"), ('{"a":"', "z", '"}'), ("[", "1e999,", "1]"), ("{", '"a":1,', '"b":1}'),
             ("[" * 400, "1,", "1" + "]" * 400)]
TEXTS = [("", unit, "") for unit in ["z", "z", "z", ",", "a,", "9", '"', "\\", "\x01", "\ufdfa", "\u0390", "%_", "(a|b)", "a.", "%1$s", "YYYY", " "]]
ARRAYS = [("{", "a,", "a}"), ("{", '"",', "a}"), ("{", "NULL,", "a}"), ("{", "z", "}")]
SHORT_TEXTS = ["", "z", ",", "a", "g", ".", "(.)", "(((.*)))", "%z%", "\\&\\&", "hex", "base64", "escape", "UTF8", "NFKD", "UTC", "day", "jsonb",
               "text[]", "numeric", "$", "$[*]", "$.**", "$.**.**", "$[*] ? (@ == $[*])", "%1$s%1$s%1$s", "%30000000s", "%L"]
INTEGERS = ["0", "1", "1", "2", "-1", "1000", "16000", "3000000", "30000000", "2147483647", "length::int", "id::int"]
NUMBERS = ["power(10::numeric, 16000)", "(power(10::numeric, 16000) + id)", "power(0.1::numeric, id % 40)", "id::numeric", "16000.5"]
FIXED_VALUES = {"bool": "true", "date": "current_date", "time": "localtime", "timestamp": "localtimestamp", "timestamptz": "now()",
                "interval": "interval '1 day'"}
POLYMORPHIC_TYPES = ["text", "text", "text", "int4", "jsonb", "bytea", "numeric"]
# The syntax of the overloads whose name is neither a function's nor an infix operator's.
TEMPLATES = {
    "array": "ARRAY[{all}]", "in": "{0} IN ({all})", "subscript": "({0})[{1}]", "slice": "({0})[{1}:]", "like": "{0} LIKE {1}", "ilike": "{0} ILIKE {1}",
    "similar_to": "{0} SIMILAR TO {1}", "is_not_distinct_from": "{0} IS NOT DISTINCT FROM {1}", "is_null": "{0} IS NULL", "is_not_null": "{0} IS NOT NULL",
    "normalize": "normalize({0}, 'NFKD')", "collation.key": '{0} COLLATE "en-x-icu" < {1}',
    "row.text": "ROW({all})::text", "row.in": "({0}, {0}) IN (({0}, {0}), ({0}, NULL))", "json_each.key": "json_each({0})", "jsonb_each.key": "jsonb_each({0})",
    "json_each_text.key": "json_each_text({0})", "jsonb_each_text.key": "jsonb_each_text({0})", "cast.char": "{0}::char(10000000)",
    "extract": "date_part({all})", "overlay": "overlay({0} PLACING {1} FROM {2})",
}
CAST_TYPES = ["text", "bytea", "json", "jsonb", "text[]", "int4[]", "numeric"]
RESULT_FORMATS = ["text", "binary", "http", "copy text", "copy csv", "copy binary", "copy arrow", "copy arrow_file", "copy parquet"]


@dataclasses.dataclass(frozen=True)
class Overload:
    name: str
    parameter_types: list[str]
    is_variadic: bool = False
    is_set_returning: bool = False

    def format_call(self, arguments: list[str]) -> str:
        if self.name in TEMPLATES:
            return TEMPLATES[self.name].format(*arguments, all=", ".join(arguments))
        if self.name.startswith("::"):
            return arguments[0] + self.name
        if self.name.startswith(("any ", "all ")):
            return f"{arguments[0]} {self.name[4:]} {self.name[:3]} ({arguments[1]})"
        if self.name[0].isalpha():
            return f"{self.name}({', '.join(arguments)})"
        return f" {self.name} ".join(arguments if len(arguments) > 1 else ["", *arguments])


def list_overloads(pid: int) -> list[Overload]:
    """Returns the casts, and those overloads of the node's build that take or return a value of variable length."""
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    command = [Path(f"/proc/{pid}/exe").resolve(), "--add-modules=jdk.incubator.vector", "-cp", arguments[arguments.index("-cp") + 1],
               Path(__file__).parent.parent / "ListSignatures.java"]
    overloads = [Overload(f"::{target}", [source]) for source in CAST_TYPES for target in CAST_TYPES if source != target and "text" in source + target]
    for line in subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).splitlines():
        name, parameters, result, is_variadic, is_set_returning = line.split("\t")
        has_long_value = any(word in parameters + result for word in ("text", "bytea", "json", "numeric", "any", "T", "[]"))
        if parameters and has_long_value and ("." not in name or name in TEMPLATES):
            overloads.append(Overload(name, parameters.split(","), is_variadic == "true", is_set_returning == "true"))
    return overloads


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


class StatementGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.has_table = True

    def generate_text(self, shapes: list[tuple[str, str, str]]) -> str:
        prefix, unit, suffix = self.random.choice(shapes)
        count = self.random.choice(CONSTANT_LENGTHS) // len(unit.encode())
        source = self.random.choice(["column", "column", "column", "constant", "literal"] if self.has_table else ["constant", "literal"])
        if source == "literal":
            return quote_text(prefix + unit * min(count, 1_000_000 // len(unit.encode())) + suffix)
        if source == "column" and unit == "z" and not prefix:
            return "body"
        repeated = f"repeat({quote_text(unit)}, {count if source == 'constant' else f'length::int / {len(unit.encode())}'})"
        return f"({quote_text(prefix)} || {repeated} || {quote_text(suffix)})" if prefix else repeated

    def generate_value(self, type_name: str, is_first: bool) -> str:
        if type_name == "text":
            is_short = self.random.random() < (0.1 if is_first else 0.6)
            return f"{quote_text(self.random.choice(SHORT_TEXTS)) if is_short else self.generate_text(TEXTS + DOCUMENTS[:2] + ARRAYS[:1])}::text"
        if type_name == "bytea":
            return f"convert_to({self.generate_value('text', is_first)}, 'UTF8')"
        if type_name in ("json", "jsonb"):
            return f"{self.generate_text(DOCUMENTS)}::{type_name}"
        if type_name.endswith("[]"):
            if self.random.random() < 0.3:
                return f"ARRAY[{self.generate_value(type_name[:-2], is_first)}]"
            return f"{self.generate_text(ARRAYS if type_name == 'text[]' else [('{', '1,', '1}')])}::{type_name}"
        if type_name in FIXED_VALUES:
            return FIXED_VALUES[type_name]
        values = [value for value in (NUMBERS if type_name == "numeric" else INTEGERS) if self.has_table or not ("id" in value or "length" in value)]
        return f"({self.random.choice(values)})::{type_name}"

    def generate_call(self, overload: Overload) -> str:
        common_type = self.random.choice(POLYMORPHIC_TYPES)
        any_type = self.random.choice([common_type, f"{common_type}[]"])
        types = [name.replace("T", common_type).replace("nonarray", common_type).replace("any", any_type) for name in overload.parameter_types]
        arguments = [self.generate_value(name, index == 0) for index, name in enumerate(types)]
        if overload.is_variadic:
            arguments += arguments[-1:] * min(self.random.choice([1, 1, 9, 99]), MAX_STATEMENT_LENGTH // 2 // len(arguments[-1].encode()))
        return f"({overload.format_call(arguments)})"

    def generate_statement(self, overload: Overload) -> str:
        self.has_table = self.random.random() < 0.7
        table = self.random.choice(list(LENGTHS_BY_TABLE))
        source = f" FROM {table}" if self.has_table else ""
        call = self.generate_call(overload)
        count = max(1, min(self.random.choice([1, 1, 1, 8, 100, 1500]), MAX_STATEMENT_LENGTH // (len(call.encode()) + 100)))
        # A distinct constant keeps the calls from being computed once.
        calls = [call.replace("repeat('", f"repeat({'' if index == 0 else f'left({quote_text(str(index))}, 0) || '}'") for index in range(count)]
        columns = ", ".join(f"{each} AS c{index}" for index, each in enumerate(calls))
        shapes = [f"SELECT {columns}{source}"] * 3 + [
            f"SELECT DISTINCT {columns}{source}", f"SELECT {columns}{source} ORDER BY 1", f"SELECT {columns}{source} ORDER BY 1 LIMIT 1000",
            f"EXPLAIN SELECT {columns}{source}"]
        if not overload.is_set_returning:
            shapes += [
                f"SELECT count(*){source} WHERE {' OR '.join(f'{each} IS NULL' for each in calls)}",
                f"SELECT count(*) FROM {table} WHERE body IN ({', '.join(f'{each}::text' for each in calls)})",
                f"SELECT {', '.join(f'count({each}) AS c{index}' for index, each in enumerate(calls))}{source}",
                f"SELECT count(*) FROM (SELECT {columns}{source}) a JOIN {table} b ON a.c0::text = b.body"]
        return self.random.choice(shapes)


def generate_requests(seed: int, overloads: list[Overload]) -> Iterator[tuple[str, str]]:
    generator = StatementGenerator(seed)
    while True:
        for overload in generator.random.sample(overloads, len(overloads)):
            yield generator.generate_statement(overload), generator.random.choice(RESULT_FORMATS)


def write_tables(data: Path) -> None:
    for name, lengths in LENGTHS_BY_TABLE.items():
        (data / name).mkdir()
        bodies = [f"{index}".ljust(length, "z") for index, length in enumerate(lengths)]
        pq.write_table(pa.table({"id": range(len(lengths)), "length": lengths, "body": bodies}), data / name / "0.parquet",
                       use_dictionary=False, write_batch_size=4, compression="zstd")


def run_http_request(cluster: Cluster, sql: str) -> str:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.http_port, timeout=120)) as connection:
        connection.request("POST", "/v1/query", json.dumps({"sql": sql, "settings": {"statement_timeout": STATEMENT_TIMEOUT}}, ensure_ascii=False).encode())
        last_line = connection.getresponse().read(MAX_READ_BYTES).rstrip().rpartition(b"\n")[2]
        return f"{json.loads(last_line)['sqlstate']} {last_line[:300]!r}" if last_line.lstrip().startswith(b'{"type":"error"') else ""


def run_request(cluster: Cluster, sql: str, result_format: str) -> str:
    """Returns the SQLSTATE and the message of an error, or an empty string."""
    try:
        if result_format == "http":
            return run_http_request(cluster, sql)
        with contextlib.closing(cluster.connect(options=f"-c statement_timeout={STATEMENT_TIMEOUT}")) as connection:
            is_copy = result_format.startswith("copy") and not sql.startswith("EXPLAIN")
            text = f"COPY ({sql}) TO STDOUT (FORMAT {result_format[5:]})" if is_copy else sql
            result = connection.pgconn.exec_params(text.encode(), [], result_format=int(result_format == "binary"))
            if result.status == psycopg.pq.ExecStatus.COPY_OUT:
                while connection.pgconn.get_copy_data(0)[0] >= 0:
                    pass
                result = connection.pgconn.get_result()
            sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"08006"
            return f"{sqlstate.decode()} {result.error_message[:300]!r}" if result.error_message else ""
    except (OSError, http.client.HTTPException, psycopg.OperationalError) as error:
        return f"08006 {error!r}"


def measure_unreserved_bytes(node: dict[str, Any]) -> float:
    reserved_bytes = sum_metrics(node["http_port"], "sluice_memory_used_bytes")
    return measure_live_heap(node["pid"]) - max(reserved_bytes, sum_metrics(node["http_port"], "sluice_memory_used_bytes"))


def find_violations() -> list[str]:
    with create_temp_directory() as data, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        write_tables(data)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            nodes, worker = cluster.list_nodes(), cluster.list_nodes("worker")[0]
            requests = generate_requests(SEED, list_overloads(worker["pid"]))
            cluster.run_query("SELECT count(DISTINCT id) FROM short_rows")
            idle_bytes = [measure_unreserved_bytes(node) for node in nodes]
            invalid_count = 0
            for _ in range(STATEMENT_COUNT // CLIENT_COUNT):
                batch = [next(requests) for _ in range(CLIENT_COUNT)]
                for (sql, result_format), error in zip(batch, executor.map(lambda request: run_request(cluster, *request), batch)):
                    if error.startswith(("08", "XX", "57P")):
                        return [f"{sql[:300]}: {result_format=} {error}"]
                    invalid_count += error.startswith(("42", "0A"))
            if invalid_count > STATEMENT_COUNT / 4:
                return [f"the generator is outdated: {invalid_count=} of statement_count={STATEMENT_COUNT}"]
            if not wait_until(lambda: sum_metrics(worker["http_port"], "sluice_live_instances") == 0, RELEASE_TIMEOUT_SECONDS):
                return [f"an instance still runs after timeout_seconds={RELEASE_TIMEOUT_SECONDS}"]
            if any("OutOfMemoryError" in path.read_text() for path in cluster.state_directory.glob("*/node.log")):
                return ["a node has had an OutOfMemoryError"]
            return [f"node_id={node['node_id']} holds unreserved_bytes={measure_unreserved_bytes(node) - node_idle_bytes:.0f}"
                    for node, node_idle_bytes in zip(nodes, idle_bytes)
                    if not wait_until(lambda: measure_unreserved_bytes(node) - node_idle_bytes <= SLACK_BYTES, RELEASE_TIMEOUT_SECONDS)]  # noqa: B023


if __name__ == "__main__":
    run_check(find_violations)
