"""Usage: write_with_python.py WRITER OUTPUT_DIRECTORY. Writes one file for each type and shape of column.

It runs with Python 3.9 and pyarrow 3.0 too. A column that the writer refuses is left out, and
StatisticsAuditTest fails if that leaves a trusted shape without a file.
"""

import hashlib
import importlib
import sys
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROW_GROUP_ROWS = 2048
PAGE_BYTES = 1024
BATCH_ROWS = 300

# Each row group has another pair of a distribution and a pattern of NULLs.
INDEXES = np.arange(ROW_GROUP_ROWS)
RANDOM_NUMBERS = INDEXES * 7919 % 100003 - 50000
DISTRIBUTIONS = [INDEXES * 7919 % 11 - 5, RANDOM_NUMBERS, INDEXES - 1000, np.where(INDEXES < 900, INDEXES % 3, RANDOM_NUMBERS)]
NULL_PATTERNS = [INDEXES < 0, INDEXES >= 0, INDEXES % 2 == 0, INDEXES < 1300, INDEXES == 2040]
NUMBERS = np.concatenate([numbers for numbers in DISTRIBUTIONS for _ in NULL_PATTERNS])
IS_NULL = np.concatenate([pattern for _ in DISTRIBUTIONS for pattern in NULL_PATTERNS])
ROW_COUNT = len(NUMBERS)


def hash_number(number: int) -> bytes:
    return hashlib.md5(str(number).encode()).digest()


# Functions of a signed integer. Their values cross the sign bits of each representation.
VALUES: dict[str, tuple[pa.DataType, Callable[[int], object]]] = {
    "boolean": (pa.bool_(), lambda n: n % 2 == 0),
    "int8": (pa.int8(), lambda n: n % 256 - 128),
    "int32": (pa.int32(), lambda n: n * 40000),
    "int64": (pa.int64(), lambda n: n * 10**14),
    "uint8": (pa.uint8(), lambda n: n % 256),
    "uint32": (pa.uint32(), lambda n: 2**31 + n),
    "uint64": (pa.uint64(), lambda n: 2**63 + n),
    "double": (pa.float64(), lambda n: n / 4 if n % 5 else float("nan")),
    "decimal9": (pa.decimal128(9, 2), lambda n: Decimal(n) / 100),
    "decimal18": (pa.decimal128(18, 3), lambda n: Decimal(n * 1000003)),
    "decimal38": (pa.decimal128(38, 0), lambda n: Decimal(n * (2**63 - 1))),
    "date": (pa.date32(), lambda n: n),
    "time_ms": (pa.time32("ms"), lambda n: 43200000 + n * 101),
    "time_us": (pa.time64("us"), lambda n: 43200000000 + n * 100003),
    "timestamp_s": (pa.timestamp("s"), lambda n: n * 1009),
    "timestamp_ms": (pa.timestamp("ms"), lambda n: n * 1000003),
    "timestamp_us": (pa.timestamp("us", "UTC"), lambda n: n * 1000000007),
    "timestamp_ns": (pa.timestamp("ns"), lambda n: n * 1000000007),
    "duration": (pa.duration("ns"), lambda n: n * 1000000007),
    "text": (pa.string(), lambda n: ["", "a", "é", "😀", "Z", "～"][n % 6] + (str(n) if n % 5 else "")),
    "long_text": (pa.string(), lambda n: "z" * 6000 if n % 997 == 1 else "é" * (n % 3 * 40) + str(n)),
    "binary": (pa.binary(), lambda n: hash_number(n)[:n % 17]),
    "fixed_binary": (pa.binary(16), hash_number),
}
if hasattr(pa, "uuid"):
    VALUES["uuid"] = (pa.uuid(), hash_number)


def wrap_in_struct(member: pa.Array, is_null: np.ndarray, is_member_nullable: bool = True) -> pa.Array:
    """The member keeps its values below a NULL struct."""
    validity = pa.array(~is_null).buffers()[1]
    struct_type = pa.struct([pa.field("member", member.type, is_member_nullable)])
    return pa.Array.from_buffers(struct_type, len(member), [validity], children=[member])


def create_list_offsets() -> pa.Array:
    """Each six rows share six elements. One is empty, and one is NULL."""
    rows = np.arange(ROW_COUNT + 1)
    offsets = np.minimum(rows // 6 * 6 + np.array([0, 3, 3, 3, 4, 5])[rows % 6], ROW_COUNT)
    return pa.array(offsets, pa.int32(), mask=(rows % 6 == 2) & (rows < ROW_COUNT))


def encode_dictionary(values: pa.Array, is_null: np.ndarray) -> pa.Array:
    """The entries are not sorted, and each row group leaves most of them unused."""
    _, first_rows, indexes = np.unique(values.dictionary_encode().indices, return_index=True, return_inverse=True)
    return pa.DictionaryArray.from_arrays(pa.array(indexes, pa.int32(), mask=is_null), values.take(pa.array(first_rows)))


def list_shapes(dense: pa.Array, sparse: pa.Array) -> dict[str, Callable[[], pa.Array]]:
    no_nulls = np.zeros(ROW_COUNT, bool)
    other_nulls = np.roll(IS_NULL, ROW_GROUP_ROWS)
    return {
        "flat": lambda: sparse,
        "required": lambda: dense,
        "dictionary": lambda: encode_dictionary(dense, IS_NULL),
        "member": lambda: wrap_in_struct(sparse, other_nulls),
        "required_member": lambda: wrap_in_struct(dense, IS_NULL, False),
        "dictionary_member": lambda: wrap_in_struct(encode_dictionary(dense, no_nulls), IS_NULL),
        "deep_member": lambda: wrap_in_struct(wrap_in_struct(encode_dictionary(dense, IS_NULL), no_nulls), other_nulls),
        "list": lambda: pa.ListArray.from_arrays(create_list_offsets(), sparse),
        "dictionary_list": lambda: pa.ListArray.from_arrays(create_list_offsets(), encode_dictionary(dense, IS_NULL)),
        "struct_list": lambda: pa.ListArray.from_arrays(create_list_offsets(), wrap_in_struct(dense, IS_NULL)),
        "map": lambda: pa.MapArray.from_arrays(create_list_offsets(), pa.array(np.arange(ROW_COUNT) % 6), sparse),
    }


def list_columns() -> Iterator[tuple[str, Callable[[], pa.Array]]]:
    for type_name, (data_type, convert_number) in VALUES.items():
        values = [convert_number(number) for number in NUMBERS.tolist()]
        dense = pa.array(values, data_type)
        sparse = pa.array([None if is_null else value for value, is_null in zip(values, IS_NULL)], data_type)
        for shape_name, create_array in list_shapes(dense, sparse).items():
            yield f"{shape_name}-{type_name}", create_array


def create_table(name: str, column: pa.Array) -> pa.Table:
    field = pa.field("item", column.type, nullable=not name.startswith("required-"))
    return pa.Table.from_batches(pa.Table.from_arrays([column], schema=pa.schema([field])).to_batches(BATCH_ROWS))


def write_with_pyarrow(table: pa.Table, path: Path) -> None:
    is_old = int(pa.__version__.split(".")[0]) < 6
    options = {"row_group_size": ROW_GROUP_ROWS, "data_page_size": PAGE_BYTES, "version": "2.0" if is_old else "2.6"}
    pq.write_table(table, str(path), compression="snappy", **options)
    if int(pa.__version__.split(".")[0]) >= 18:
        options.update(store_decimal_as_integer=True, write_page_index=True)
    pq.write_table(table, str(path.with_name(f"plain_{path.name}")), use_dictionary=False,
                   data_page_version="1.0" if is_old else "2.0", **options)


def write_with_polars(table: pa.Table, path: Path) -> None:
    polars = importlib.import_module("polars")
    frame = polars.from_arrow(table, rechunk=False)
    frame.write_parquet(str(path), statistics=True, row_group_size=ROW_GROUP_ROWS, data_page_size=PAGE_BYTES)


def write_with_datafusion(table: pa.Table, path: Path) -> None:
    datafusion = importlib.import_module("datafusion")
    config = datafusion.SessionConfig({"datafusion.execution.parquet.max_row_group_size": str(ROW_GROUP_ROWS),
                                       "datafusion.execution.parquet.data_pagesize_limit": str(PAGE_BYTES)})
    context = datafusion.SessionContext(config)
    context.register_record_batches("items", [table.to_batches()])
    context.sql(f"COPY items TO '{path}' STORED AS PARQUET").collect()


def convert_to_pandas(table: pa.Table) -> object:
    if table.schema.types[0].num_fields > 0:
        raise TypeError("fastparquet writes no nested column")
    frame = table.to_pandas(integer_object_nulls=True)
    if pa.types.is_integer(table.schema.types[0]) and table.column(0).null_count > 0:
        return frame.astype(str(table.schema.types[0]).replace("uint", "UInt").replace("int", "Int"))
    return frame.astype(object) if pa.types.is_string(table.schema.types[0]) else frame


def write_with_fastparquet(table: pa.Table, path: Path) -> None:
    fastparquet = importlib.import_module("fastparquet")
    frame = convert_to_pandas(table)
    for is_appended in (False, True):
        fastparquet.write(str(path), frame, ROW_GROUP_ROWS, has_nulls=table.schema[0].nullable, stats=True,
                          write_index=False, append=is_appended)


def append_with_fastparquet(table: pa.Table, path: Path) -> None:
    frame = convert_to_pandas(table)
    pq.write_table(table.slice(0, ROW_GROUP_ROWS), str(path))
    importlib.import_module("fastparquet").write(str(path), frame, ROW_GROUP_ROWS, stats=True, append=True)


WRITERS = {"pyarrow": write_with_pyarrow, "polars": write_with_polars, "datafusion": write_with_datafusion,
           "fastparquet": write_with_fastparquet, "appended": append_with_fastparquet}


def write_files(writer_name: str, output_directory: Path) -> None:
    for name, create_array in list_columns():
        path = output_directory / f"{name}.parquet"
        try:
            WRITERS[writer_name](create_table(name, create_array()), path)
        except KeyboardInterrupt:
            raise
        except BaseException as error:  # A panic of Polars is no Exception.
            print(f"skipped {name}: {error!r:.200}")
            for partial_path in (path, path.with_name(f"plain_{path.name}")):
                partial_path.unlink(missing_ok=True)


write_files(sys.argv[1], Path(sys.argv[2]))
