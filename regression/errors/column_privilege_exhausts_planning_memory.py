"""A catalog query with `has_column_privilege` fits in the planning memory of a large catalog (R2, R4).

The catalog has 300 tables of 200 columns, and the nodes have 256 MB. Each query reads the columns of one table or of all tables,
with the test that replication tools use: `has_column_privilege(attrelid, attname, 'SELECT')`.

Each must return the row count of the query without the test.

CONTROL=1 passes `attnum` instead of `attname`.
"""

import os

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

TABLE_COUNT, COLUMN_COUNT = 300, 200
PRIVILEGE_TEST = f"has_column_privilege(attrelid, {'attnum' if IS_CONTROL else 'attname'}, 'SELECT')"
STATEMENTS = {
    "one_table": "SELECT count(*) FROM pg_attribute WHERE attrelid = 't1'::regclass AND attnum > 0",
    "all_tables": "SELECT count(*) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'r' AND attnum > 0",
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        columns = {"tenant_id": [1], **{f"event_property_{index}": [1] for index in range(COLUMN_COUNT - 1)}}
        pq.write_table(pa.table(columns), data / "_template")
        for index in range(TABLE_COUNT):
            (data / f"t{index}").mkdir()
            os.link(data / "_template", data / f"t{index}" / "a.parquet")
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:
            for name, sql in STATEMENTS.items():
                expected = cluster.run_query(sql)
                try:
                    actual = cluster.run_query(f"{sql} AND {PRIVILEGE_TEST}")
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error}"
                if actual != expected:
                    violations.append(f"{name}: {expected=} {actual=}")
    return violations


run_check(find_violations)
