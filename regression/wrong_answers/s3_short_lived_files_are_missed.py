"""On S3, a snapshot has no gap while files arrive without a pause and each is compacted within one listing.

Each file has the next number, so each set of files that the table has had holds a prefix of the numbers. A young file
is always on the page that is not being listed. CONTROL=1 keeps the input of each compaction.
"""

import itertools
import time

from harness import IS_CONTROL, run_check
from s3_mock import S3Server

PAGE_KEY_COUNT = 400
OLD_FILE_COUNT = PAGE_KEY_COUNT + 1
TIMEOUT_SECONDS = 60
QUERY = "SELECT count(DISTINCT number), max(number) FROM events"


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

        with server.create_cluster("--refresh-interval", "1s") as cluster, cluster.connect() as connection:
            connection.execute(QUERY)
            server.before_page = write_files
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                count, last = connection.execute(QUERY).fetchall()[0]
                if count != last + 1:
                    return [f"count(DISTINCT number): expected={last + 1} actual={count}"]
                if last > OLD_FILE_COUNT + 50:
                    return []
                time.sleep(0.05)
            return ["the arrivals did not become visible"]


run_check(find_violations)
