"""A failed read of an old snapshot keeps the cached rows of newer files.

CONTROL=1 runs the failing statement outside the transaction.
"""

import contextlib
import time
from typing import ClassVar

import psycopg
from harness import IS_CONTROL, run_check, wait_until
from s3_mock import S3Handler, S3Server

ROWS_PER_FILE = 1000
FILE_COUNT = 2  # Groups of equal size are merged at once.
CACHED_QUERY = "SELECT sum(amount) FROM events WHERE tenant_id = 1"


class RecordingHandler(S3Handler):
    is_failing = False
    read_paths: ClassVar[list[str]] = []

    def do_GET(self) -> None:
        if "list-type" not in self.path:
            self.read_paths.append(self.path)
            if self.is_failing:
                self.send_body(500, b"<Error><Code>InternalError</Code></Error>")
                return
        super().do_GET()


def find_violations() -> list[str]:
    columns = {"tenant_id": [1] * ROWS_PER_FILE, "amount": [1] * ROWS_PER_FILE, "weight": list(range(ROWS_PER_FILE))}
    with S3Server() as server:
        server.RequestHandlerClass = RecordingHandler
        server.put_file("0.parquet", columns)
        with server.create_cluster() as cluster, cluster.connect() as transaction, cluster.connect() as connection:
            connection.execute("SET sluice.reuse_partial_results = off")
            transaction.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            transaction.execute(CACHED_QUERY)
            for index in range(1, FILE_COUNT):
                server.put_file(f"{index}.parquet", columns)
            expected = [(FILE_COUNT * ROWS_PER_FILE,)]
            assert wait_until(lambda: connection.execute(CACHED_QUERY).fetchall() == expected, 20), "the files did not arrive"
            time.sleep(3)  # The worker merges the groups.
            RecordingHandler.read_paths.clear()
            connection.execute(CACHED_QUERY)
            assert not RecordingHandler.read_paths, "the files were not cached"
            RecordingHandler.is_failing = True
            with contextlib.suppress(psycopg.errors.IoError):
                (connection if IS_CONTROL else transaction).execute("SELECT sum(weight) FROM events WHERE tenant_id = 1")
            time.sleep(3)
            try:
                actual = connection.execute(CACHED_QUERY).fetchall()
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error}"
            return [] if actual == expected else [f"query of cached columns: {expected=} {actual=}"]


run_check(find_violations)
