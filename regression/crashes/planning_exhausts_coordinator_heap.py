"""Fails if these bugs return: the rows of a catalog table, a constant that planning evaluates or grouping sets end the coordinator.

Trigger: on nodes of 256 MB, eight clients read the catalog's columns of 120 tables with 500 columns each, compare with
constants whose casts multiply their size, and roll up 4,000 keys.
Expected: the right rows, or an error that names a limit. Both nodes keep running.
CONTROL=1 has two tables and short constants.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

TABLE_COUNT, COLUMN_COUNT, CLIENT_COUNT = 2 if IS_CONTROL else 120, 500, 8
KEY_COUNT = 2 if IS_CONTROL else 4000
ACCEPTED_SQLSTATES = () if IS_CONTROL else ("53000", "53200", "54000", "54001")


def create_constant(depth: int) -> str:
    """Each level doubles the backslashes of the one within it."""
    return "ARRAY[" * (2 if IS_CONTROL else depth) + "'\"'::text" + "]::text" * (2 if IS_CONTROL else depth)


EXPECTED_COUNTS = {
    "SELECT count(*) FROM information_schema.columns WHERE table_name = 't0'": COLUMN_COUNT,
    "SELECT count(*) FROM pg_attribute, system.queries WHERE attname = 'absent'": 0,
    f"SELECT count(*) FROM (SELECT FROM t0 LIMIT ({create_constant(28)} = 'a')::int) limited": 0,
    f"SELECT count(*) FROM t0 WHERE c0 IN ({', '.join(create_constant(20) + f" || {index}" for index in range(200))})": 0,
    f"SELECT count(current_setting({create_constant(28)}, true))": 0,
    f"SELECT count(*) FROM (SELECT FROM t0 GROUP BY ROLLUP ({', '.join(f'c1 + {index}' for index in range(KEY_COUNT))})) sets": KEY_COUNT + 1,
}


def find_violation(cluster: Cluster, sql: str, client_index: int) -> str | None:
    try:
        [(count,)] = cluster.run_query(f"SELECT * FROM ({sql}) distinct_plan{client_index}")
    except psycopg.Error as error:
        return None if error.sqlstate in ACCEPTED_SQLSTATES else f"{sql[:60]}: sqlstate={error.sqlstate}"
    return None if count == EXPECTED_COUNTS[sql] else f"{sql[:60]}: expected={EXPECTED_COUNTS[sql]} actual={count}"


def find_violations() -> list[str]:
    table = pa.table({f"c{index}": [0 if index else "a"] for index in range(COLUMN_COUNT)})
    with create_temp_directory() as data, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for index in range(TABLE_COUNT):
            (data / f"t{index}").mkdir()
            pq.write_table(table, data / f"t{index}/0.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            if not wait_until(lambda: len(cluster.run_query("SELECT 1 FROM pg_class WHERE relname ~ '^t[0-9]' AND relnatts > 0")) == TABLE_COUNT, 120):
                raise TimeoutError(f"the catalog has not loaded table_count={TABLE_COUNT}")
            for sql in EXPECTED_COUNTS:
                outcomes = executor.map(find_violation, [cluster] * CLIENT_COUNT, [sql] * CLIENT_COUNT, range(CLIENT_COUNT))
                if violations := [outcome for outcome in outcomes if outcome]:
                    return violations
            return [f"node_id={path.parent.name} has had an OutOfMemoryError" for path in cluster.state_directory.glob("*/node.log")
                    if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
