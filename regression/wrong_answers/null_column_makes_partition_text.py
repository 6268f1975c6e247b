"""A file that stores only NULLs as strings in a partition key's column does not make that column text.

A stored string does. CONTROL=1 leaves out the files of NULLs.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

CASES = {
    "with_statistics": (pa.array([None], pa.string()), True, [9, 10]),
    "without_statistics": (pa.array([None], pa.string()), False, [9, 10]),
    "null_type": (pa.array([None]), True, [9, 10]),
    "stored_string": (pa.array(["a"]), False, ["10", "9"]),
}


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for name, (stored, has_statistics, _) in CASES.items():
            for part in (9, 10):
                (data / name / f"part={part}").mkdir(parents=True)
                pq.write_table(pa.table({"amount": [1]}), data / name / f"part={part}/1.parquet")
            if not IS_CONTROL or stored.null_count == 0:
                pq.write_table(pa.table({"amount": [0], "part": stored}), data / name / "old.parquet", write_statistics=has_statistics)
        violations = []
        with Cluster(data, "--workers", "0") as cluster:
            for name, (_, _, expected) in CASES.items():
                actual = [row[0] for row in cluster.run_query(f"SELECT part FROM {name} WHERE amount = 1 ORDER BY part")]
                if actual != expected:
                    violations.append(f"table={name}: {expected=} {actual=}")
        return violations


run_check(find_violations)
