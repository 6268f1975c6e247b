"""No reader takes the Arrow stream of a failed query for a complete result, also if it reads only the first column.

The clients have no other sign of the failure: the output file of `psql \\copy` remains, and HTTP/1.0 has no last chunk.
CONTROL=1 moves the division by zero beyond the last row; then all rows must arrive.
"""

import contextlib
import io
import json
import socket

from collections.abc import Callable, Sized


import polars
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
FAILING_ROW = 10 * ROW_COUNT if IS_CONTROL else 150_000
QUERY = f"SELECT n, 1000000 / ({FAILING_ROW} - n) AS ratio, 'user' || n AS name FROM events"


def download_with_http_1_0(cluster: Cluster) -> bytes | None:
    """Returns the response body, or None if the status or the socket reports a failure."""
    body = json.dumps({"sql": QUERY, "format": "arrow"}).encode()
    with socket.create_connection(("127.0.0.1", cluster.http_port), timeout=60) as connection:
        connection.sendall(b"POST /v1/query HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        try:
            headers, _, content = connection.makefile("rb").read().partition(b"\r\n\r\n")
        except ConnectionResetError:
            return None
    return content if headers.split()[1] == b"200" else None


def download_with_copy(cluster: Cluster, format_name: str) -> bytes | None:
    content = bytearray()
    with (cluster.connect() as connection, contextlib.suppress(psycopg.errors.DivisionByZero),
          connection.cursor().copy(f"COPY ({QUERY}) TO STDOUT (FORMAT {format_name})") as copy):
        for block in copy:
            content += block
    return bytes(content).removeprefix(b"ARROW1\0\0") or None


READERS: dict[str, Callable[[bytes], Sized]] = {
    "polars": lambda content: polars.read_ipc_stream(io.BytesIO(content)),
    "polars with a projection": lambda content: polars.read_ipc_stream(io.BytesIO(content), columns=[0]),
    "pyarrow": lambda content: pa.ipc.open_stream(content).read_all(),
}


def count_readable_rows(content: bytes | None, reader: str) -> int | None:
    try:
        return None if content is None else len(READERS[reader](content))
    except (polars.exceptions.PolarsError, polars.exceptions.PanicException, pa.ArrowInvalid, OSError):
        return None


def find_violations() -> list[str]:
    expected_row_count = ROW_COUNT if IS_CONTROL else None
    with create_temp_directory() as directory:
        (directory / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"n": range(ROW_COUNT)}), directory / "data/events/part.parquet")
        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB") as cluster:
            contents = {"HTTP/1.0": download_with_http_1_0(cluster), "COPY": download_with_copy(cluster, "arrow"),
                        "the stream within arrow_file": download_with_copy(cluster, "arrow_file")}
    return [f"{client}: {reader} read row_count={row_count}, {expected_row_count=} (None is an error)"
            for client, content in contents.items() for reader in READERS
            if (row_count := count_readable_rows(content, reader)) != expected_row_count]


run_check(find_violations)
