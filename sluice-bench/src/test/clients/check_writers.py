"""Checks that Sluice reads tables as the libraries that wrote them do, across schema changes.

Usage: check_writers.py DATA_DIRECTORY, with the PG* variables of a node that serves the directory.
Every library writes with its default options.
"""

import datetime as dt
import json
import math
import sys
import time
from collections.abc import Iterator
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import polars as pl
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from psycopg import sql
from psycopg.rows import dict_row
from psycopg.types.json import set_json_loads
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import DoubleType, LongType, StringType

type Row = dict[str, Any]
type ExpectedTables = Iterator[tuple[str, list[Row]]]

REFRESH_TIMEOUT_SECONDS = 60
TIMESTAMP = dt.datetime(2024, 3, 31, 1, 30, 15, 123456)
FLAT_VALUES: Row = {
    "flag": True,
    "count": -(2**40),
    "ratio": 0.1,
    "name": "Zoë, \"quoted\"",
    "payload": b"\x00\xff",
    "local_time": TIMESTAMP,
    "instant": TIMESTAMP.replace(tzinfo=ZoneInfo("Europe/Berlin")),
    "elapsed": dt.timedelta(days=2, microseconds=5),
}
ALL_VALUES: Row = FLAT_VALUES | {
    "day": dt.date(1969, 12, 31),
    "clock": dt.time(23, 59, 59, 999999),
    "price": Decimal("-12.34"),
    "tags": ["a", None],
    "address": {"city": "Oslo", "since": TIMESTAMP, "floors": [1, 2]},
    "items": [{"sku": 1}, None],
}


def create_versions(values: Row) -> list[list[Row]]:
    """Returns the rows of successive files, whose inferred schemas differ."""
    nulls = dict.fromkeys(values)
    changes = {"count": 0.5, "price": Decimal("123456.789"), "tags": [], "address": {"zip": 150, "city": "Bodø"}}
    changed = values | {name: value for name, value in changes.items() if name in values}
    return [
        [{"id": 1} | nulls],
        [{"id": 2} | values, {"id": 3} | values],
        [{"id": 4} | values, {"id": 5} | nulls],
        [dict(reversed(changed.items())) | {"added": "new", "id": 6}],
        [{"id": 7}],
    ]


def create_path(directory: Path, table_name: str, file_index: int) -> Path:
    (directory / table_name).mkdir(exist_ok=True)
    return directory / table_name / f"{file_index}.parquet"


def write_with_pyarrow(directory: Path) -> ExpectedTables:
    expected = []
    for index, rows in enumerate(create_versions(ALL_VALUES)):
        path = create_path(directory, "pyarrow_versions", index)
        pq.write_table(pa.Table.from_pylist(rows), path)
        expected += pq.read_table(path).to_pylist()
    yield "pyarrow_versions", expected

    typed_values = [
        (pa.int8(), -128), (pa.uint8(), 255), (pa.uint16(), 65535), (pa.uint32(), 2**32 - 1), (pa.uint64(), 2**64 - 1),
        (pa.float16(), 1.5), (pa.float32(), 0.25), (pa.float64(), math.inf), (pa.null(), None),
        (pa.decimal32(5, 2), Decimal("1.25")), (pa.decimal256(60, 4), Decimal("-1.2345")),
        (pa.date64(), TIMESTAMP.date()), (pa.time32("s"), dt.time(1, 2, 3)), (pa.time64("ns"), TIMESTAMP.time()),
        (pa.timestamp("s"), TIMESTAMP.replace(microsecond=0)), (pa.timestamp("ns", "Asia/Tokyo"), TIMESTAMP),
        (pa.duration("s"), 90), (pa.duration("ms"), -1500), (pa.list_(pa.duration("ns")), [7000]),
        (pa.large_string(), "a"), (pa.string_view(), "b"), (pa.binary(2), b"cd"), (pa.uuid(), UUID(int=7).bytes),
        (pa.dictionary(pa.int8(), pa.string()), "e"), (pa.list_(pa.float32(), 2), [1.0, 2.0]),
        (pa.map_(pa.string(), pa.duration("s")), {"k": 1}), (pa.list_(pa.null()), [None]),
    ]
    columns = {f"column_{index}": pa.array([value], value_type) for index, (value_type, value) in enumerate(typed_values)}
    path = create_path(directory, "pyarrow_types", 0)
    pq.write_table(pa.table({"id": [1]} | columns), path)
    yield "pyarrow_types", pq.read_table(path).to_pylist(maps_as_pydicts="strict")

    partitions = pa.table({"id": [1, 2, 3], "year": [2023, 2024, 2024], "region": ["São Paulo", "a/b=c%", "x+y"]})
    pq.write_to_dataset(partitions, directory / "pyarrow_partitions", partition_cols=["year", "region"])
    yield "pyarrow_partitions", pq.read_table(directory / "pyarrow_partitions").to_pylist()


def write_with_pandas(engine: str, values: Row, directory: Path) -> ExpectedTables:
    # fastparquet cannot write the string type that pandas 3 infers.
    pd.set_option("future.infer_string", engine != "fastparquet")
    frames = [pd.DataFrame(rows) for rows in create_versions(values)]
    frames.append(pd.DataFrame({
        "id": [8, 9],
        "count": pd.array([1, None], dtype="Int16"),
        "name": pd.Categorical(["x", None]),
        "local_time": pd.to_datetime(["2024-01-01", None]).as_unit("ns"),
        "elapsed": pd.to_timedelta(["-1s", None]).as_unit("ns"),
    }))
    expected = []
    for index, frame in enumerate(frames):
        path = create_path(directory, f"pandas_{engine}_versions", index)
        frame.to_parquet(path, engine=engine)
        expected += pd.read_parquet(path, engine=engine).to_dict("records")
    yield f"pandas_{engine}_versions", expected

    path = directory / f"pandas_{engine}_partitions"
    frame = pd.DataFrame({"id": [1, 2], "year": [2023, 2024], "region": ["São Paulo", "Oslo"]})
    frame.to_parquet(path, engine=engine, partition_cols=["year", "region"])
    yield path.name, pd.read_parquet(path, engine=engine).to_dict("records")


def write_with_polars(directory: Path) -> ExpectedTables:
    frames = [pl.DataFrame(rows) for rows in create_versions(ALL_VALUES)]
    frames.append(pl.DataFrame(
        {"id": [8], "name": ["x"], "added": ["y"], "elapsed": [1500]},
        schema={"id": pl.UInt32, "name": pl.Categorical, "added": pl.Enum(["y"]), "elapsed": pl.Duration("ms")},
    ))
    expected = []
    for index, frame in enumerate(frames):
        path = create_path(directory, "polars_versions", index)
        frame.write_parquet(path)
        expected += pl.read_parquet(path).to_dicts()
    yield "polars_versions", expected

    path = directory / "polars_partitions"
    frame = pl.DataFrame({"id": [1, 2], "day": [TIMESTAMP.date(), None], "region": ["a b", "c"]})
    frame.write_parquet(path, partition_by=["day", "region"])
    yield path.name, pl.read_parquet(path).to_dicts()


def write_with_pyiceberg(directory: Path) -> ExpectedTables:
    catalog = SqlCatalog("default", uri=f"sqlite:///{directory}/_catalog.db")
    catalog.create_namespace("web")
    first_rows = pa.Table.from_pylist([{"id": index, "shard": index % 2} | ALL_VALUES for index in range(4)])
    first_rows = first_rows.drop_columns(["elapsed", "instant"])
    first_rows = first_rows.append_column("small", pa.array([1] * 4, pa.int32()))
    first_rows = first_rows.append_column("single", pa.array([0.5] * 4, pa.float32()))

    table = catalog.create_table("web.evolved", first_rows.schema, location=f"file://{directory}/pyiceberg_evolved")
    table.append(first_rows)
    with table.update_schema() as update:
        update.rename_column("name", "label").delete_column("flag").add_column(("address", "zip"), LongType())
        update.rename_column(("address", "city"), "town").move_first("price")
        update.update_column("small", LongType()).update_column("single", DoubleType())
    table.update_schema().add_column("name", StringType()).commit()
    table.update_spec().add_identity("shard").commit()
    new_row = {"id": 4, "shard": 7, "name": "new", "small": 2**40, "address": {"town": "Bodø", "zip": 8000}}
    table.append(pa.Table.from_pylist([new_row], table.schema().as_arrow()))
    yield "pyiceberg_evolved", table.scan().to_arrow().to_pylist()

    location = f"file://{directory}/pyiceberg_recreated"
    table = catalog.create_table("web.recreated", first_rows.schema, location=location)
    for _ in range(4):
        table.append(first_rows)
    catalog.drop_table("web.recreated")
    table = catalog.create_table("web.recreated", first_rows.schema, location=location)
    table.append(first_rows)
    table.delete("id = 2")
    yield "pyiceberg_recreated", table.scan().to_arrow().to_pylist()


def matches_value(expected: Any, actual: Any) -> bool:
    """Compares two values. A missing field is NULL, and a struct has its fields in JSON form."""
    if isinstance(expected, dict):
        names = expected.keys() | (actual or {}).keys()
        return actual is not None and all(matches_value(expected.get(name), actual.get(name)) for name in names)
    if isinstance(expected, list | np.ndarray):
        return isinstance(actual, list) and len(expected) == len(actual) and all(map(matches_value, expected, actual))
    if pd.isna(expected):
        return actual is None
    if isinstance(expected, dt.datetime) and isinstance(actual, str):
        return expected == dt.datetime.fromisoformat(actual)
    if isinstance(expected, dt.timedelta) and isinstance(actual, str):
        return bool(expected == pd.Timedelta(actual))
    return bool(expected == actual)


def find_differences(connection: psycopg.Connection[Row], table_name: str, expected_rows: list[Row]) -> list[str]:
    try:
        rows = connection.execute(sql.SQL("SELECT * FROM {} ORDER BY id").format(sql.Identifier(table_name))).fetchall()
    except psycopg.Error as error:
        return [f"{table_name}: {error}"]
    if len(rows) != len(expected_rows):
        return [f"{table_name}: row_count={len(rows)}, expected {len(expected_rows)}"]
    return [
        f"{table_name}, id={row['id']}: {name}={row.get(name)!r}, expected {expected.get(name)!r}"
        for row, expected in zip(rows, sorted(expected_rows, key=lambda each: each["id"]))
        for name in row.keys() | expected.keys()
        if name not in row or not matches_value(expected.get(name), row[name])
    ]


def check_writers(directory: Path) -> None:
    writers = [
        write_with_pyarrow,
        partial(write_with_pandas, "pyarrow", ALL_VALUES),
        partial(write_with_pandas, "fastparquet", FLAT_VALUES | {"tags": ["a", None]}),
        write_with_polars,
        write_with_pyiceberg,
    ]
    tables = [table for writer in writers for table in writer(directory)]
    deadline = time.monotonic() + REFRESH_TIMEOUT_SECONDS
    with psycopg.connect(autocommit=True, row_factory=dict_row, prepare_threshold=None) as connection:
        set_json_loads(partial(json.loads, parse_float=Decimal), connection)
        while differences := [line for table in tables for line in find_differences(connection, *table)]:
            if time.monotonic() > deadline:
                sys.exit("\n".join(differences))
            time.sleep(0.5)


if __name__ == "__main__":
    check_writers(Path(sys.argv[1]).resolve())
