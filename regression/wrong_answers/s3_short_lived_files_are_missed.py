"""On S3, a snapshot has no gap while files arrive without a pause and each is compacted within one listing.

Each file has the next number, so each set of files that the table has had holds a prefix of the numbers. A young file
is always on the page that is not being listed. CONTROL=1 keeps the input of each compaction.
"""

import itertools

from harness import IS_CONTROL, run_check
from s3_mock import S3Server, find_gaps

PAGE_KEY_COUNT = 400
OLD_FILE_COUNT = PAGE_KEY_COUNT + 1


def find_violations() -> list[str]:
    with S3Server(PAGE_KEY_COUNT) as server:
        for number in range(OLD_FILE_COUNT):
            server.put_file(f"m-{number:04}.parquet", {"number": [number]}, upload_time=0)
        numbers = itertools.count(OLD_FILE_COUNT, 2)
        young_names: dict[int, str] = {}

        def write_files(start_key: str) -> None:
            """Adds a young and a lasting file, and compacts the previous young one. Each call has a second of its own."""
            number = next(numbers)
            young_names[number] = f"{'a' if start_key else 'z'}-young-{number}.parquet"
            server.put_file(young_names[number], {"number": [number]}, upload_time=number)
            server.put_file(f"n-lasting-{number}.parquet", {"number": [number + 1]}, upload_time=number)
            if previous_name := young_names.pop(number - 2, None):
                server.put_file(f"n-compacted-{number}.parquet", {"number": [number - 2]}, upload_time=number)
                if not IS_CONTROL:
                    server.delete_file(previous_name)

        return find_gaps(server, write_files, OLD_FILE_COUNT + 50)


run_check(find_violations)
