"""The values of a deleted file leave the disk tier, also if its tenant has other rows.

CONTROL=1 deletes both files.
"""

import contextlib
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT, DISTINCT_COUNT = 150_000, 100
MARKER = "deleted-customer-"
# The coordinator retains a removed file for 15 s.
DELETION_TIMEOUT_SECONDS = 75 if IS_CONTROL else 35


def count_stored_values(state_directory: Path) -> int:
    value_count = 0
    for path in state_directory.glob("*/cache/**/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            value_count += path.read_bytes().count(MARKER.encode())
    return value_count


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for name, prefix in {"deleted": MARKER, "kept": "customer-"}.items():
            emails = [f"{prefix}{index % DISTINCT_COUNT}@example.com" for index in range(ROW_COUNT)]
            pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "email": emails}), data / "events" / f"{name}.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB", "--refresh-interval", "500ms") as cluster:
            def is_stored() -> bool:
                cluster.run_query("SELECT max(email) FROM events WHERE tenant_id = 1")
                return count_stored_values(cluster.state_directory) >= DISTINCT_COUNT

            if not wait_until(is_stored, 60):
                raise RuntimeError("the column was not written to the disk tier within 60 s")
            for name in ["deleted", "kept"] if IS_CONTROL else ["deleted"]:
                (data / "events" / f"{name}.parquet").unlink()
            # Queries keep the remaining rows, and so their dictionary, in use until the coordinator has released the file.
            deadline = time.monotonic() + (0 if IS_CONTROL else 20)
            while time.monotonic() < deadline:
                is_stored()
                time.sleep(0.1)
            if wait_until(lambda: count_stored_values(cluster.state_directory) == 0, DELETION_TIMEOUT_SECONDS):
                return []
            return [f"deleted values on disk: expected=0 actual={count_stored_values(cluster.state_directory)}"]


run_check(find_violations)
