"""A cold query is retried after each replacement of its file, also if its attempts take over 30 s in total.

S3 delays the reads of each version, and the file is replaced meanwhile. CONTROL=1 replaces it only twice.
"""

import threading
import time

import psycopg
from harness import IS_CONTROL, run_check
from s3_mock import TABLE_PREFIX, S3Handler, S3Server

ROW_COUNT = 500_000
READ_DELAY_SECONDS = 4
REPLACEMENT_COUNT = 2 if IS_CONTROL else 10
SQL = "SELECT sum(amount % 7) FROM events"


class ReplacingHandler(S3Handler):
    """Replaces a version of the file during the read of its first page, which follows 4 magic bytes."""

    replacement_lock = threading.Lock()

    def do_GET(self) -> None:
        name = self.path.rpartition("/")[2]
        if self.headers.get("Range", "").startswith(("bytes=0-", "bytes=4-")):
            self.replace_file(int(name.removesuffix(".parquet")))
        super().do_GET()

    def replace_file(self, version: int) -> None:
        if version == REPLACEMENT_COUNT or f"{TABLE_PREFIX}{version}.parquet" not in self.server.objects:
            return
        time.sleep(READ_DELAY_SECONDS)
        with self.replacement_lock:
            if stored := self.server.objects.get(f"{TABLE_PREFIX}{version}.parquet"):
                self.server.objects = {f"{TABLE_PREFIX}{version + 1}.parquet": (stored[0], time.time())}


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = ReplacingHandler
        server.put_file("0.parquet", {"amount": list(range(ROW_COUNT))})
        with server.create_cluster() as cluster, cluster.connect() as connection:
            start = time.monotonic()
            try:
                outcome = connection.execute(SQL).fetchall()
            except psycopg.Error as error:
                outcome = error.sqlstate
            [(attempt_count,)] = connection.execute("SELECT attempt_count FROM system.queries WHERE sql = %s", [SQL]).fetchall()
            summary = f"seconds={time.monotonic() - start:.1f} attempt_count={attempt_count} outcome={outcome}"
            print(summary)
            return [] if outcome == [(sum(amount % 7 for amount in range(ROW_COUNT)),)] else [summary]


run_check(find_violations)
