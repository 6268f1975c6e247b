"""T8: a long decimal stays readable after a one-row file of doubles arrives, wherever it is in its file.

Its bounds are short, so only a read shows that the column must not widen to a double.
CONTROL=1 puts the long decimal among the first rows.
"""

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_INDEX: int = 10 if IS_CONTROL else 90_000


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "t").mkdir()
        duckdb.execute(f"""COPY (SELECT id, if(id = {ROW_INDEX}, 0.123456789012345678, id % 2)::decimal(38,18) AS ratio
            FROM range(100000) r(id)) TO '{data}/t/a.parquet'""")
        duckdb.execute(f"COPY (SELECT -1::bigint AS id, 1::double AS ratio) TO '{data}/t/b.parquet'")
        with Cluster(data, "--workers", "0", "--memory", "256MB") as cluster:
            try:
                actual = cluster.run_query(f"SELECT ratio::text FROM t WHERE id = {ROW_INDEX}")
            except psycopg.Error as error:
                return [f"sqlstate={error.sqlstate} {error.diag.message_primary}"]
    return [] if actual == [("0.123456789012345678",)] else [f"{actual=}"]


run_check(find_violations)
