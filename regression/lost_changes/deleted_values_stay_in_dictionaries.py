"""The values of a deleted file leave the disk tier, also if its tenant has other rows.

CONTROL=1 deletes both files.
"""

import time

import pyarrow as pa
import pyarrow.parquet as pq
from cache_files import DIGEST_BYTES, MARKER, count_nonzero_bytes, create_unique_columns, list_remains, read_cache_files
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT, DISTINCT_COUNT = 150_000, 100
# The kept file has a code of 7 bits for each row.
MAX_KEPT_BYTES = 2 * ROW_COUNT
# The coordinator retains a removed file for 15 s.
DELETION_TIMEOUT_SECONDS = 75 if IS_CONTROL else 35


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for name, prefix in {"deleted": MARKER, "kept": "customer-"}.items():
            emails = [f"{prefix}{index % DISTINCT_COUNT}@example.com" for index in range(ROW_COUNT)]
            digests = create_unique_columns(ROW_COUNT)["digest"] if name == "deleted" else [""] * ROW_COUNT
            pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "email": emails, "digest": digests}), data / "events" / f"{name}.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster:
            def is_stored() -> bool:
                cluster.run_query("SELECT max(email), max(digest) FROM events WHERE tenant_id = 1")
                content = read_cache_files(cluster.state_directory)
                return content.count(MARKER.encode()) >= DISTINCT_COUNT and count_nonzero_bytes(content) >= ROW_COUNT * DIGEST_BYTES

            if not wait_until(is_stored, 60):
                raise RuntimeError("the columns were not written to the disk tier within 60 s")
            for name in ["deleted", "kept"] if IS_CONTROL else ["deleted"]:
                (data / "events" / f"{name}.parquet").unlink()
            # Queries keep the remaining rows, and so their dictionary, in use until the coordinator has released the file.
            deadline = time.monotonic() + (0 if IS_CONTROL else 20)
            while time.monotonic() < deadline:
                is_stored()
                time.sleep(0.1)
            wait_until(lambda: not list_remains(cluster.state_directory, MAX_KEPT_BYTES), DELETION_TIMEOUT_SECONDS)
            return list_remains(cluster.state_directory, MAX_KEPT_BYTES)


run_check(find_violations)
