"""Five damaged bytes in a page header must fail only the queries of that file.

Trigger: a page header begins with a binary field that declares 100 MB, in a file of 3 MB. With ROLE=coordinator, the default,
eight files have it in the tenant column. With ROLE=worker, one file has it, and the worker has cached another table.
Promises: B10, B11, T8.
Expected: XX001, and both nodes keep running.
Cause: `PageReader.readHeader` called `Util.readPageHeader` without a limit, so Thrift allocated up to 100 MB without a reservation, on an
I/O thread or in the coordinator's `FileVerifier`. Only footers had such a limit.
CONTROL=1 declares 10 MB, which is as wrong.
"""

import os
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
TARGETS_COORDINATOR = os.environ.get("ROLE") != "worker"
FIELD_BYTES = 10_000_000 if IS_CONTROL else 100_000_000
UNKNOWN_BINARY_FIELD_HEADER = b"\xf8"


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def write_tables(data: Path) -> None:
    (data / "damaged").mkdir()
    for index in range(8 if TARGETS_COORDINATOR else 1):
        path = data / f"damaged/{index}.parquet"
        pq.write_table(pa.table({"tenant_id": np.arange(200_000) // 1000, "amount": np.arange(200_000)}), path, use_dictionary=False, compression="none")
        offset = pq.read_metadata(path).row_group(0).column(0 if TARGETS_COORDINATOR else 1).data_page_offset
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(UNKNOWN_BINARY_FIELD_HEADER + encode_varint(FIELD_BYTES))
    (data / "events").mkdir()
    random = np.random.default_rng(1)
    for index in range(1 if TARGETS_COORDINATOR else 30):
        pq.write_table(pa.table({"tenant_id": np.full(1_000_000, index), "amount": random.integers(0, 1 << 62, 1_000_000)}), data / f"events/{index}.parquet")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        write_tables(data)
        try:
            with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
                with cluster.connect(options="-c statement_timeout=9s") as connection:
                    for tenant in [] if TARGETS_COORDINATOR else [*range(30)] * 8:
                        connection.execute("SELECT max(amount) FROM events WHERE tenant_id = %s", [tenant])
                    try:
                        connection.execute("SELECT sum(amount), sum(tenant_id) FROM damaged")
                    except psycopg.Error as error:
                        print(f"sqlstate={error.sqlstate}: {error}")
                return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                        for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
