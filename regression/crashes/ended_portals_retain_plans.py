"""The portals of ended statements do not retain plans outside the coordinator's memory pool.

One transaction executes EXPLAIN ANALYZE of different wide statements, each in a named portal that stays open.
Promises: B10, B11, M29. CONTROL=1 leaves out EXPLAIN ANALYZE.
"""

import os
import socket
import struct
from typing import BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

COLUMN_COUNT, BRANCH_COUNT, PORTAL_COUNT = 500, 10, 120


def encode_message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def read_errors(reader: BinaryIO) -> list[bytes]:
    errors = []
    while (header := reader.read(5))[:1] != b"Z":
        if not header:
            return [*errors, b"the connection has closed"]
        body = reader.read(struct.unpack("!i", header[1:])[0] - 4)
        if header[:1] == b"E":
            errors.append(body)
    reader.read(1)
    return errors


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], **{f"c{index}": [1, 2] for index in range(COLUMN_COUNT)}}), data / "events/0.parquet")
        with (Cluster(data, "--workers", "1", "--memory", "1GB", "--coordinator-memory", "128MB") as cluster,
              socket.create_connection(("127.0.0.1", cluster.pg_port), timeout=60) as connection):
            reader = connection.makefile("rb")
            connection.sendall(encode_message(b"", struct.pack("!i", 196608) + b"user\0sluice\0database\0sluice\0\0"))
            assert not read_errors(reader)
            connection.sendall(encode_message(b"Q", b"BEGIN\0"))
            assert not read_errors(reader)
            for index in range(PORTAL_COUNT):
                sql = " UNION ALL ".join(f"SELECT * FROM events WHERE c{index} > {-branch}" for branch in range(BRANCH_COUNT))
                portal = f"portal_{index}\0".encode()
                connection.sendall(encode_message(b"P", f"\0{'' if IS_CONTROL else 'EXPLAIN ANALYZE '}{sql}\0\0\0".encode())
                                   + encode_message(b"B", portal + bytes(7))
                                   + encode_message(b"E", portal + struct.pack("!i", int(os.environ.get("MAX_ROWS", "1"))))
                                   + encode_message(b"S", b""))
                try:
                    errors = read_errors(reader)
                except OSError as error:
                    errors = [repr(error)]
                if errors:
                    print(f"{index=} {errors=}")
                    break
            log = (cluster.state_directory / "coordinator-1/node.log").read_text()
            return [f"coordinator-1 has had an OutOfMemoryError at portal {index=}"] if "OutOfMemoryError" in log else []


run_check(find_violations)
