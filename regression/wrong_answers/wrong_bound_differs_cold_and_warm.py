"""A wrong bound of an ordinary column loses no row. After a read has contradicted it, no coordinator uses that writer's statistics for the table.

CONTROL=1 leaves the bounds correct.
"""

import struct
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 200_000
OUTLIER = 987_654_321_987
EXPECTED_RESULTS = (
    (0, "SELECT count(*) FROM events WHERE amount > 1000", ROW_COUNT // 4),
    (0, "SELECT max(amount) FROM events", OUTLIER),
    (0, "SELECT count(*) FROM events WHERE amount > 1000", ROW_COUNT // 4),
    # The second coordinator learns of the contradiction from a scan that does not read the column.
    (1, "SELECT sum(tenant_id) FROM events", ROW_COUNT // 2),
    (1, "SELECT count(*) FROM events WHERE amount > 1000", ROW_COUNT // 4),
    (1, "SELECT count(*) FROM events WHERE amount > 1000 AND tenant_id = 1", ROW_COUNT // 4),
)


def write_file(path: Path) -> None:
    path.parent.mkdir()
    pq.write_table(pa.table({"tenant_id": [0, 1] * (ROW_COUNT // 2), "amount": [1, 2, 3, OUTLIER] * (ROW_COUNT // 4)}),
                   path, row_group_size=50_000)
    if not IS_CONTROL:
        content = path.read_bytes()
        footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        footer = content[footer_start:].replace(struct.pack("<q", OUTLIER), struct.pack("<q", 3))
        path.write_bytes(content[:footer_start] + footer)


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        write_file(data / "events" / "1.parquet")
        with Cluster(data, "--workers", "1", "--coordinators", "2", "--memory", "512MB") as cluster:
            for coordinator_index, sql, expected in EXPECTED_RESULTS:
                with cluster.connect(coordinator_index) as connection:
                    actual = connection.execute(sql).fetchall()[0][0]
                if actual != expected:
                    violations.append(f"coordinator_index={coordinator_index} {sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
