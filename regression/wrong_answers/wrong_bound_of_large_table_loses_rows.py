"""Expected failure: a wrong bound of the time column excludes a file that the coordinator has yet to verify.

The table has more rows than a refresh verifies, and the query follows the start at once. No audited writer is known to write
such a bound, so the script edits a footer. CONTROL=1 leaves it correct.
"""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT, ROWS_PER_FILE = 60, 2_200_000
EARLY_MICROS, LATE_MICROS = 1_700_000_000_000_000, 1_800_000_000_000_000


def build_file(last_micros: int) -> bytes:
    output = pa.BufferOutputStream()
    times = pa.array([EARLY_MICROS] * (ROWS_PER_FILE - 1) + [last_micros], pa.timestamp("us"))
    pq.write_table(pa.table({"tenant_id": [1] * ROWS_PER_FILE, "time": times}), output)
    return output.getvalue().to_pybytes()


def find_violations() -> list[str]:
    early_content, late_content = build_file(EARLY_MICROS), build_file(LATE_MICROS)
    if not IS_CONTROL:
        footer_start = len(late_content) - 8 - int.from_bytes(late_content[-8:-4], "little")
        footer = late_content[footer_start:].replace(struct.pack("<q", LATE_MICROS), struct.pack("<q", EARLY_MICROS))
        late_content = late_content[:footer_start] + footer
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for index in range(FILE_COUNT):
            (data / f"events/{index:02}.parquet").write_bytes(late_content if index == FILE_COUNT - 1 else early_content)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            actual = cluster.run_query("SELECT count(*) FROM events WHERE time > '2025-01-01'")[0][0]
    return [] if actual == 1 else [f"late_row_count: expected=1 {actual=}"]


run_check(find_violations)
