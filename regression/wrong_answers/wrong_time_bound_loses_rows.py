"""A wrong bound of the time column excludes no file of a small table, although no query has decoded it.

No audited writer is known to write such a bound, so the script edits the footer. CONTROL=1 leaves it correct.
"""

import struct

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 10_000  # A smaller table is not clustered, and trusts no bound.
EARLY_MICROS, LATE_MICROS = 1_700_000_000_000_000, 1_800_000_000_000_000


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        path = data / "events" / "1.parquet"
        path.parent.mkdir()
        times = pa.array([EARLY_MICROS] * (ROW_COUNT - 1) + [LATE_MICROS], pa.timestamp("us"))
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "time": times}), path)
        if not IS_CONTROL:
            content = path.read_bytes()
            footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
            footer = content[footer_start:].replace(struct.pack("<q", LATE_MICROS), struct.pack("<q", EARLY_MICROS))
            path.write_bytes(content[:footer_start] + footer)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            try:
                actual = cluster.run_query("SELECT count(*) FROM events WHERE time > '2025-01-01'")[0][0]
            except psycopg.errors.IndexCorrupted:
                return []
    return [] if actual == 1 else [f"late_row_count: expected=1 {actual=}"]


run_check(find_violations)
