"""The rows of a deleted local directory of `--schemas` leave the disk tier (docs/storage.md, Erasure).

CONTROL=1 creates an empty directory in its place.
"""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
from cache_files import MARKER, create_unique_columns, has_unique_columns, read_cache_files
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 140_000
ERASURE_TIMEOUT_SECONDS = 60
LOAD_QUERY = "SELECT max(length(token)), max(digest) FROM sales.events WHERE tenant_id = 1"


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data").mkdir()
        (root / "sales/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, **create_unique_columns(ROW_COUNT)}), root / "sales/events/1.parquet")
        options = ("--schemas", f"sales={root / 'sales'}", "--workers", "1", "--refresh-interval", "1s", "--max-staleness", "3s")
        with Cluster(root / "data", *options) as cluster:
            if not wait_until(lambda: cluster.run_query(LOAD_QUERY) and has_unique_columns(cluster.state_directory, ROW_COUNT), 90):
                raise RuntimeError("the columns were not written to the disk tier within 90 s")
            shutil.rmtree(root / "sales")
            if IS_CONTROL:
                (root / "sales").mkdir()
            if wait_until(lambda: MARKER.encode() not in read_cache_files(cluster.state_directory), ERASURE_TIMEOUT_SECONDS):
                return []
            return [f"deleted rows are on disk after {ERASURE_TIMEOUT_SECONDS} s"]


run_check(find_violations)
