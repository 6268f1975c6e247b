"""On S3, steady multipart uploads neither expire a table of one page of keys nor leave a gap in its snapshots.

Each file has the next number. Every second one has the time at which its upload began, an hour before it appears.
CONTROL=1 lists the time of its completion.
"""

import itertools
import time

from harness import IS_CONTROL, run_check
from s3_mock import S3Server, find_gaps

PAGE_SECONDS = 0.3


def find_violations() -> list[str]:
    with S3Server() as server:
        server.put_file("0.parquet", {"number": [0]})
        numbers = itertools.count(1)

        def complete_uploads(_: str) -> None:
            time.sleep(PAGE_SECONDS)
            for age_seconds, number in zip((0, 0 if IS_CONTROL else 3600), numbers, strict=False):
                server.put_file(f"{number}.parquet", {"number": [number]}, upload_time=time.time() - age_seconds)

        return find_gaps(server, complete_uploads, 60)


run_check(find_violations)
