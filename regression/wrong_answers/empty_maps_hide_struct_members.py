"""A pyarrow file whose maps of structs are all empty hides no struct member of other files, and changes no type.

CONTROL=1 gives that file one map with an entry.
"""

from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OLD_MAP = pa.map_(pa.string(), pa.struct([("a", pa.int64())]))
NEW_MAP = pa.map_(pa.string(), pa.struct([("a", pa.int64()), ("b", pa.int64())]))
EXPECTED_BY_QUERY = {
    "SELECT count(items->'x'->>'b') FROM orders": 10,
    "SELECT DISTINCT items::text FROM orders WHERE items->'x' IS NOT NULL": '{"x":{"a":1,"b":2}}',
    "SELECT sum((cart.items['x']).a) FROM carts": 100,
}


def write_column(path: Path, name: str, values: list, column_type: pa.DataType) -> None:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({name: pa.array(values, column_type)}), path)


def find_violations() -> list[str]:
    first_map = [("y", {"a": 0})] if IS_CONTROL else []
    cart_type = pa.struct([("items", OLD_MAP)])
    violations = []
    with create_temp_directory() as data:
        write_column(data / "orders/1.parquet", "items", [first_map] + [[]] * 99, OLD_MAP)
        write_column(data / "orders/2.parquet", "items", [[("x", {"a": 1, "b": 2})]] * 10, NEW_MAP)
        write_column(data / "carts/1.parquet", "cart", [{"items": first_map}], cart_type)
        write_column(data / "carts/2.parquet", "cart", [{"items": [("x", {"a": 1})]}] * 100, cart_type)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for sql, expected in EXPECTED_BY_QUERY.items():
                try:
                    actual = cluster.run_query(sql)[0][0]
                except psycopg.ProgrammingError as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
