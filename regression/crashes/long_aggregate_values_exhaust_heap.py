"""Aggregates and window frames over long values and constants give their result, 53200 or 54000, and end no worker."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check

LONG_LENGTH = 1_000_000
ROW_COUNT = 5000
LONG_ROW_COUNT = 80
CONSTANT = f"repeat('-', {LONG_LENGTH})"
FRACTIONS = ", ".join(str(index / 1000) for index in range(1, 1000))
EXCLUDING_FRAME = "OVER (ORDER BY id ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW)"
MANY_OFFSETS = " + ".join(f"octet_length(lag(message, {index}, repeat('-', {10 * LONG_LENGTH + index})) OVER (ORDER BY id))" for index in range(1, 40))


def sum_lengths(call: str, condition: str = "true") -> str:
    return f"SELECT sum(octet_length(result)) FROM (SELECT {call} AS result FROM log_lines WHERE {condition}) results"


# The first line is long, and the greatest. None stands for a result that needs more memory than the worker has.
EXPECTED_BY_QUERY = {
    f"SELECT octet_length(string_agg(id::text, {CONSTANT})) FROM log_lines WHERE id < 400": None,
    f"SELECT octet_length(json_object_agg(id, {CONSTANT})::text) FROM log_lines WHERE id < 400": None,
    f"SELECT cardinality(array_agg({CONSTANT})) FROM log_lines": None,
    "SELECT octet_length(string_agg(body, '' ORDER BY body)) FROM skewed_bodies": None,
    "SELECT octet_length(json_agg(body ORDER BY body)::text) FROM skewed_bodies": None,
    f"SELECT cardinality(percentile_disc(ARRAY[{FRACTIONS}]) WITHIN GROUP (ORDER BY message)) FROM log_lines WHERE id = 0": None,
    sum_lengths("max(message) OVER (ORDER BY (id + 4000) % 5000 ROWS 4000 PRECEDING)"): None,
    sum_lengths(f"max({CONSTANT}) OVER (ORDER BY id ROWS 3 PRECEDING EXCLUDE CURRENT ROW)"): None,
    f"SELECT sum(total) FROM (SELECT {MANY_OFFSETS} AS total FROM log_lines WHERE id < 2) totals": None,
    sum_lengths(f"max_by(message, -id) {EXCLUDING_FRAME}", "id < 500"): 499 * LONG_LENGTH,
    sum_lengths("max(message) OVER (ORDER BY id ROWS 100 PRECEDING)", "id < 500"): 101 * LONG_LENGTH + 399 * len("line"),
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "log_lines").mkdir()
        (data / "skewed_bodies").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT), "message": ["z" * LONG_LENGTH] + ["line"] * (ROW_COUNT - 1)}), data / "log_lines/0.parquet")
        bodies = [f"{index}" + "z" * LONG_LENGTH for index in range(LONG_ROW_COUNT)] + [f"a{index}" for index in range(200_000)]
        pq.write_table(pa.table({"body": bodies}), data / "skewed_bodies/0.parquet", use_dictionary=False, write_batch_size=1)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for sql, expected in EXPECTED_BY_QUERY.items():
                try:
                    actual = cluster.run_query(sql)[0][0]
                    if expected is not None and actual != expected:
                        violations.append(f"{sql:.120}: {expected=} {actual=}")
                except psycopg.Error as error:
                    if expected is not None or error.sqlstate not in ("53200", "54000"):
                        return [f"{sql:.120}: sqlstate={error.sqlstate} {error}"]
            return violations + [f"node_id={path.parent.name} ended with OutOfMemoryError"
                                 for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
