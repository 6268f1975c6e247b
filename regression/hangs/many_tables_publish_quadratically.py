"""A change of each of 1,000 tables is published with work that is linear in their number.

The script compares the coordinator's CPU time for one round of arrivals with that for 250 tables, which does not depend on the
machine's speed or load. CONTROL=1 adds files only to 20 of the tables.
"""

import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROUND_COUNT = 3
MAX_RATIO = 4


def read_cpu_ticks(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def measure_round_ticks(table_count: int) -> int:
    """Returns the CPU time of the cheapest round, which excludes most of the JVM's compilation."""
    with create_temp_directory() as directory:
        source = directory / "source.parquet"
        pq.write_table(pa.table({f"column_{index}": [index] for index in range(30)}), source)
        tables = [directory / "data" / f"table_{index}" for index in range(table_count)]
        for table in tables:
            table.mkdir(parents=True)
            (table / "first.parquet").write_bytes(source.read_bytes())
        changed_tables = tables[:20] if IS_CONTROL else tables
        with Cluster(directory / "data", "--workers", "1", "--memory", "512MB", "--refresh-interval", "3s") as cluster:
            pid, tick_counts = cluster.list_nodes("coordinator")[0]["pid"], []
            for number in range(1, ROUND_COUNT + 1):
                start_ticks = read_cpu_ticks(pid)
                for table in changed_tables:
                    (table / ".staged").write_bytes(source.read_bytes())
                    os.rename(table / ".staged", table / f"{number}.parquet")
                expected = [(table_count + number * len(changed_tables),)]
                if not wait_until(lambda expected=expected: cluster.run_query("SELECT sum(row_count) FROM system.tables") == expected, 120):
                    raise RuntimeError(f"the files of round number={number} did not appear")
                tick_counts.append(read_cpu_ticks(pid) - start_ticks)
            return min(tick_counts)


def find_violations() -> list[str]:
    small_ticks, large_ticks = measure_round_ticks(250), measure_round_ticks(1000)
    summary = f"cpu_ticks={small_ticks} for 250 tables, cpu_ticks={large_ticks} for 1,000"
    print(summary)
    return [summary] if large_ticks > MAX_RATIO * small_ticks else []


run_check(find_violations)
