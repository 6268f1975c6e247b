"""On S3, a snapshot keeps the rows of a new file that is compacted before any listing reaches it.

Each file has the next number, so each set of files that the table has had holds a prefix of the numbers. In the first
history the file arrives before a refresh. In the second it lives for less than a listing, and the first two listings
are equal. CONTROL=1 keeps the input of each compaction.
"""

import time
from collections.abc import Callable, Iterator

from harness import IS_CONTROL, run_check
from s3_mock import S3Server, find_gaps

PAGE_KEY_COUNT = 5
OLD_NAMES = ("a0", "a1", "a2", "a3", "a4", "m0", "m1", "m2", "m3", "m4", "z0")
YOUNG_NUMBER = len(OLD_NAMES)


def compact_file(server: S3Server) -> None:
    # Modification times have whole seconds.
    time.sleep(1)
    server.put_file("a-compacted.parquet", {"number": [YOUNG_NUMBER]})
    if not IS_CONTROL:
        server.delete_file("m-young.parquet")


def compact_in_first_listing(server: S3Server) -> Iterator[None]:
    """Each `yield` lets the server answer the request for one of the table's three pages."""
    server.put_file("m-young.parquet", {"number": [YOUNG_NUMBER]})
    server.put_file("z-later.parquet", {"number": [YOUNG_NUMBER + 1]})
    yield
    compact_file(server)


def compact_in_second_listing(server: S3Server) -> Iterator[None]:
    yield
    yield
    server.put_file("m-young.parquet", {"number": [YOUNG_NUMBER]})
    server.put_file("z-later.parquet", {"number": [YOUNG_NUMBER + 1]})
    yield
    yield
    compact_file(server)


def check_history(writer: Callable[[S3Server], Iterator[None]]) -> list[str]:
    with S3Server(PAGE_KEY_COUNT) as server:
        for number, name in enumerate(OLD_NAMES):
            server.put_file(f"{name}.parquet", {"number": [number]}, upload_time=0)
        steps = writer(server)

        def start_writer(start_key: str) -> None:
            if not start_key:
                server.before_page = lambda _: next(steps, None)
                next(steps)

        gaps = find_gaps(server, start_writer, YOUNG_NUMBER + 1, refresh_interval="3s", timeout_seconds=30)
        return [f"{writer.__name__}: {gap}" for gap in gaps]


run_check(lambda: check_history(compact_in_first_listing) + check_history(compact_in_second_listing))
