"""A group is a VARIANT only where Spark's schema entry says so. Its shredding may have the documented depth, and only a VARIANT's types."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import fetch_value
from harness import Cluster, create_temp_directory, run_check

EMPTY_DICTIONARY = pa.array([b"\x01\x00\x00"])
NO_VALUE = pa.nulls(1, pa.binary())
MAX_DEPTH = 400
EXPECTED_BY_QUERY = {
    "SELECT concat(setting.value, setting.metadata) FROM plain_struct": "darkapi",
    "SELECT item.payload::text FROM named_fields": '{"value": 1, "metadata": 2}',
    "SELECT payload::text FROM deep_objects": '{"a": ' * MAX_DEPTH + "7" + "}" * MAX_DEPTH,
    "SELECT payload::text FROM deep_arrays": "[" * MAX_DEPTH + "7" + "]" * MAX_DEPTH,
    "SELECT payload::text FROM int96_value": '"1970-01-01T00:00:00+00:00"',
    "SELECT length(payload -> 'a' ->> 'a') FROM deep_objects": 7 * (MAX_DEPTH - 2) + 1,
}


def describe_spark_struct(**types_by_name: object) -> dict:
    return {"type": "struct", "fields": [{"name": name, "type": type_} for name, type_ in types_by_name.items()]}


def create_struct(**arrays_by_name: pa.Array) -> pa.Array:
    return pa.StructArray.from_arrays(list(arrays_by_name.values()), list(arrays_by_name))


def create_variant(typed_value: pa.Array) -> pa.Array:
    return create_struct(metadata=EMPTY_DICTIONARY, value=NO_VALUE, typed_value=typed_value)


def write_table(directory: Path, columns: dict[str, object], **spark_types: object) -> None:
    directory.mkdir()
    entry = json.dumps(describe_spark_struct(**spark_types), separators=(",", ":"))
    table = pa.table(columns, metadata={"org.apache.spark.sql.parquet.row.metadata": entry})
    with pq.ParquetWriter(directory / "0.parquet", table.schema, store_schema=False, use_deprecated_int96_timestamps=True) as writer:
        writer.add_key_value_metadata(table.schema.metadata)
        writer.write_table(table)


def find_violations() -> list[str]:
    objects = arrays = pa.array([7])
    for _ in range(MAX_DEPTH):
        objects = create_struct(a=create_struct(typed_value=objects))
        arrays = pa.ListArray.from_arrays([0, 1], create_struct(typed_value=arrays))
    named_fields = create_struct(value=create_struct(typed_value=pa.array([1])), metadata=create_struct(typed_value=pa.array([2])))
    with create_temp_directory() as data:
        write_table(data / "plain_struct", {"variant": ["a"], "setting": [{"value": "dark", "metadata": "api"}]},
                    variant="string", setting=describe_spark_struct(value="string", metadata="string"))
        write_table(data / "named_fields", {"item": create_struct(payload=create_variant(named_fields))}, item=describe_spark_struct(payload="variant"))
        for name, typed_value in (("deep_objects", objects), ("deep_arrays", arrays), ("int96_value", pa.array([0], pa.timestamp("us"))),
                                  ("unsigned_value", pa.nulls(1, pa.uint32())), ("fixed_value", pa.nulls(1, pa.binary(4)))):
            write_table(data / name, {"payload": create_variant(typed_value)}, payload="variant")
        with Cluster(data, "--workers", "1") as cluster:
            violations = [f"{sql}: {expected=} {actual=}" for sql, expected in EXPECTED_BY_QUERY.items()
                          if (actual := fetch_value(cluster, sql)) != expected]
            return violations + [f"{name}: expected sqlstate=0A000, {actual=}" for name in ("unsigned_value", "fixed_value")
                                 if "0A000" not in str(actual := fetch_value(cluster, f"SELECT payload FROM {name}"))]


run_check(find_violations)
