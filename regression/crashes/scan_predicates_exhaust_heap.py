"""Fails if this bug returns: each predicate of a scan decodes its column into a buffer of its own, which nobody has reserved.

Trigger: 100 inequalities on a text column that has one value of 10 MB.
Expected: the right count from a worker of 256 MB, also once the column is cached.
CONTROL=1 has one predicate.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 10_000
CONDITION = " AND ".join(f"message > 'a{index}'" for index in range(1 if IS_CONTROL else 100))


def find_violation(cluster: Cluster) -> str | None:
    try:
        [(row_count,)] = cluster.run_query(f"SELECT count(*) FROM log_lines WHERE {CONDITION}")
    except psycopg.Error as error:
        return f"sqlstate={error.sqlstate} {error}"
    return None if row_count == ROW_COUNT else f"expected={ROW_COUNT} actual={row_count}"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "log_lines").mkdir()
        pq.write_table(pa.table({"message": ["z" * 10_000_000 if index == 4000 else f"line {index}" for index in range(ROW_COUNT)]}),
                       data / "log_lines/0.parquet", use_dictionary=False)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            violations = [find_violation(cluster) for _ in range(3)]
            return [violation for violation in violations if violation]


run_check(find_violations)
