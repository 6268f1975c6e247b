"""A file whose lists or maps are all empty fits a column of another type, also if its footer does not show that.

A file whose lists have values of another type fails only the queries that need it. CONTROL=1 leaves out the empty files.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TEXTS = pa.array([["red"], ["blue"]])
POINT = pa.struct([("x", pa.int64())])
# The filled column, the empty one, whether the files have statistics, and an expression whose sum is 2.
CASES = {
    "lists": (TEXTS, pa.array([[]], pa.list_(pa.int32())), False, "cardinality(tags)"),
    "mostly_empty": (TEXTS, pa.array([[], None] * 50, pa.list_(pa.int32())), False, "cardinality(tags)"),
    "structs": (TEXTS, pa.array([[]] * 5, pa.list_(POINT)), True, "cardinality(tags)"),
    "null_elements": (TEXTS, pa.array([[None, None], []] * 5, pa.list_(POINT)), False, "cardinality(array_remove(tags, NULL))"),
    "inner_lists": (pa.array([[{"items": [2]}]]), pa.array([[{"items": []}] * 3] * 5, pa.list_(pa.struct([("items", pa.list_(POINT))]))),
                    False, "((tags[1]).items)[1]"),
    "maps": (pa.array([[("a", 2)]], pa.map_(pa.string(), pa.int64())), pa.array([[]] * 5, pa.map_(pa.int32(), POINT)), False,
             "tags['a']"),
    "members": (pa.array([{"items": [1, 1]}]), pa.array([{"items": []}] * 5, pa.struct([("items", pa.list_(pa.string()))])), False,
                "(tags.items)[1] + 1"),
}


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        def write_file(path: str, column: pa.Array, has_statistics: bool) -> None:
            (directory / path).parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(pa.table({"tags": column}), directory / path, write_statistics=has_statistics)

        expected_by_query: dict[str, object] = {}
        for name, (filled, empty, has_statistics, expression) in CASES.items():
            write_file(f"{name}/a.parquet", filled, has_statistics)
            if not IS_CONTROL:
                write_file(f"{name}/b.parquet", empty, has_statistics)
            expected_by_query[f"SELECT sum({expression}) FROM {name}"] = 2
            expected_by_query[f"SELECT count(tags) FROM {name}"] = len(filled) + (0 if IS_CONTROL else len(empty) - empty.null_count)
        write_file("conflict/day=1/a.parquet", TEXTS, False)
        write_file("conflict/day=2/a.parquet", pa.array([[1]]), False)
        expected_by_query["SELECT sum(cardinality(tags)) FROM conflict"] = "sqlstate=42804"
        expected_by_query["SELECT sum(cardinality(tags)) FROM conflict WHERE day = 1"] = 2
        write_file("late_value/a.parquet", pa.array([[{"x": 9}]]), False)
        write_file("late_value/b.parquet", pa.array([[{"x": None}, {"x": None}, {"x": "red"}]]), False)
        expected_by_query["SELECT count(point.x) FROM late_value, unnest(tags) point"] = 2
        violations = []
        with Cluster(directory, "--workers", "0", "--memory", "256MB") as cluster:
            for sql, expected in [*expected_by_query.items()] * 3:
                try:
                    actual = cluster.run_query(sql)[0][0]
                except psycopg.Error as error:
                    actual = f"sqlstate={error.sqlstate}"
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
        return violations


run_check(find_violations)
