"""lag() with an offset that differs by row stays fast once its partition spills.

Promises: M2 (windows spill, also for one key larger than memory); docs/sorting.md: "the offset may differ by row".
Query: lag(note, distance) OVER (ORDER BY id) on 400,000 rows of 256 bytes, on one node with --memory 128MB.
Expected: DuckDB's answer in a few seconds, as for a constant offset on the same node.
Guards against loading a spilled block for each row, which took 53 s or more.

CONTROL=1 gives all rows the same distance; the partition still spills.
"""

import time

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

SQL: str = "SELECT count(x), max(x) FROM (SELECT lag(note, distance) OVER (ORDER BY id) AS x FROM t) s"


def find_violations() -> list[str]:
    distance = "300000" if IS_CONTROL else "hash(i) % (i + 1)::ubigint"
    with create_temp_directory() as data:
        (data / "t").mkdir()
        reference = duckdb.connect()
        reference.execute(f"CREATE TABLE t AS SELECT i AS id, repeat(md5(i::text), 8) AS note, ({distance})::int "
                          "AS distance FROM range(400000) r(i)")
        reference.execute(f"COPY t TO '{data}/t/a.parquet' (ROW_GROUP_SIZE 10000)")
        expected = reference.execute(SQL).fetchall()
        with Cluster(data, "--workers", "0", "--memory", "128MB") as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '20s'")
            start_time = time.monotonic()
            try:
                actual = connection.execute(SQL).fetchall()
            except psycopg.errors.QueryCanceled:
                return ["no answer within statement_timeout=20s"]
            print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    return [] if actual == expected else [f"expected={expected} actual={actual}"]


run_check(find_violations)
