"""Metadata of any shape ends no node: its table answers or fails with 53200, and another table answers.

CONTROL=1 writes two files of each shape. SHAPES selects shapes by name.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def nest_value(value: object, depth: int) -> object:
    return value if depth == 0 else {"inner": nest_value(value, depth - 1)}


# The file count, the number of distinct files, the row groups of each, and the value of `item` by file index.
SHAPES: dict[str, tuple[int, int, int, Callable[[int], object]]] = {
    "sparse": (20_000, 2, 1, lambda index: {f"m{member}": 1 for member in range(1 if index else 1000)}),
    "dense": (1000, 1, 1, lambda _: {f"m{member}": 1 for member in range(1000)}),
    "deep": (400, 400, 1, lambda index: {f"m{index}_{member}": nest_value(1, 60) for member in range(40)}),
    "many_schemas": (4000, 4000, 1, lambda index: {f"m{index}": 1}),
    "long_names": (400, 400, 1, lambda index: {f"m{index}" + "x" * 200_000: 1}),
    "long_bounds": (400, 1, 4, lambda _: {f"m{member}": "x" * 120 for member in range(200)}),
    "row_groups": (2000, 1, 1000, lambda _: 1),
}


def write_files(directory: Path, shape: str) -> int:
    """Returns the number of rows."""
    file_count, distinct_count, row_group_count, build_item = SHAPES[shape]
    file_count = 2 if IS_CONTROL else file_count
    directory.mkdir()
    for index in range(file_count):
        path = directory / f"{index}.parquet"
        if index < distinct_count:
            rows = [{"tenant_id": 1, "id": 1, "item": build_item(index)}] * row_group_count
            pq.write_table(pa.Table.from_pylist(rows), path, row_group_size=1, store_schema=False)
        else:
            os.link(directory / f"{distinct_count - 1}.parquet", path)
    return file_count * row_group_count


def check_shape(shape: str) -> list[str]:
    with create_temp_directory() as data:
        row_count = write_files(data / "events", shape)
        (data / "small").mkdir()
        pq.write_table(pa.table({"id": [1]}), data / "small/0.parquet")
        start_seconds = time.monotonic()
        with Cluster(data, "--workers", "1", "--memory", "128MB") as cluster:
            violations = []
            for table, expected in (("events", (row_count, "53200")), ("small", (1,))):
                try:
                    actual = cluster.run_query(f"SELECT sum(id) FROM {table}")[0][0]
                except psycopg.Error as error:
                    actual = error.sqlstate
                print(f"{shape=} {table=} {actual=} seconds={time.monotonic() - start_seconds:.1f}")
                if actual not in expected:
                    violations.append(f"{shape=} {table=}: {expected=} {actual=}")
            return violations + [f"{shape=}: {path.parent.name} exited with OutOfMemoryError"
                                 for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(lambda: [violation for shape in os.environ.get("SHAPES", ",".join(SHAPES)).split(",") for violation in check_shape(shape)])
