"""A segment store that has lost a table's log, but not the manifests of its partitions, must not change an answer.

The next cluster assigns the row ids again, which the partitions' segments have for other rows. An interrupted deletion or
copy of the store leaves this state. The control deletes nothing.
"""

import shutil
import time
from pathlib import Path

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

SQL = "SELECT file_index, count(*) FROM events GROUP BY 1 ORDER BY 1"


def write_file(data: Path, file_index: int, row_count: int) -> None:
    duckdb.execute(f"""COPY (SELECT i % 20 AS tenant_id, {file_index} AS file_index FROM range({row_count}) t(i))
                       TO '{data}/events/.new' (FORMAT parquet)""")
    (data / "events/.new").rename(data / f"events/{file_index}.parquet")


def wait_until_indexed(cluster: Cluster, row_count: int) -> None:
    sql = "SELECT row_count, unindexed_row_count + uncompacted_row_count FROM system.tables WHERE table_name = 'events'"
    for _ in range(2):  # The other counts follow row_count with a delay.
        time.sleep(1)
        if not wait_until(lambda: cluster.run_query(sql) == [(row_count, 0)], 60):
            raise TimeoutError(f"row_count={row_count} is not indexed: {cluster.run_query(sql)}")


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        data, store = directory / "data", directory / "store"
        options = ["--workers", "0", "--segment-store", str(store), "--refresh-interval", "500ms"]
        (data / "events").mkdir(parents=True)
        write_file(data, 1, 1000)
        with Cluster(data, *options) as cluster:
            wait_until_indexed(cluster, 1000)
        if not IS_CONTROL:
            shutil.rmtree(next(store.glob("logs/*/tables")))
        (data / "events/1.parquet").unlink()
        write_file(data, 2, 1000)
        with Cluster(data, *options) as cluster:
            expected = [(2, 1000)]
            for _ in range(40):
                try:
                    if (rows := cluster.run_query(SQL)) != expected:
                        return [f"rows={rows}, expected={expected}"]
                except psycopg.Error as error:
                    return [f"the query failed with sqlstate={error.sqlstate}: {error}"]
                time.sleep(0.2)
            return []


run_check(find_violations)
