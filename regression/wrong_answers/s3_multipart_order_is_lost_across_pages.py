"""On S3, a snapshot has no gap while multipart uploads complete without a pause on different pages of the listing.

Each file has the next number, and the time at which its upload began. CONTROL=1 lists the time of its completion.
"""

import itertools

from harness import IS_CONTROL, run_check
from s3_mock import S3Server, find_gaps

PAGE_KEY_COUNT = 400
OLD_FILE_COUNT = PAGE_KEY_COUNT + 1


def find_violations() -> list[str]:
    with S3Server(PAGE_KEY_COUNT) as server:
        for number in range(OLD_FILE_COUNT):
            server.put_file(f"m-{number:04}.parquet", {"number": [number]}, upload_time=OLD_FILE_COUNT)
        numbers = itertools.count(OLD_FILE_COUNT)

        def complete_uploads(_: str) -> None:
            for prefix, number in zip("az", numbers, strict=False):
                server.put_file(f"{prefix}-{number}.parquet", {"number": [number]}, upload_time=number if IS_CONTROL else 0)

        return find_gaps(server, complete_uploads, OLD_FILE_COUNT + 50)


run_check(find_violations)
