"""A segment store that is restored from an older copy must not change an answer.

The restarted coordinator commits the numbers of the lost versions again, with other row ids, while the workers
still have the lost versions in memory. The control does not restore the store.
"""

import os
import shutil
import signal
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
    sql = "SELECT row_count, unindexed_row_count FROM system.tables WHERE table_name = 'events'"
    for _ in range(2):  # unindexed_row_count follows row_count with a delay.
        time.sleep(1)
        if not wait_until(lambda: cluster.run_query(sql) == [(row_count, 0)], 60):
            raise TimeoutError(f"row_count={row_count} is not indexed: {cluster.run_query(sql)}")


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        data, store, backup = directory / "data", directory / "store", directory / "backup"
        (data / "events").mkdir(parents=True)
        write_file(data, 1, 1000)
        with Cluster(data, "--segment-store", str(store), "--refresh-interval", "500ms") as cluster:
            wait_until_indexed(cluster, 1000)
            shutil.copytree(store, backup)
            write_file(data, 2, 2000)
            wait_until_indexed(cluster, 3000)
            for _ in range(20):  # The workers cache the pages of the latest segments.
                cluster.run_query(SQL)
                time.sleep(0.2)
            coordinator = cluster.list_nodes("coordinator")[0]
            os.kill(coordinator["pid"], signal.SIGKILL)
            if not IS_CONTROL:
                store.rename(directory / "lost")
                backup.rename(store)
            (data / "events/2.parquet").unlink()
            write_file(data, 3, 4000)
            cluster.run_command("restart", "--node", coordinator["node_id"])
            wait_until_indexed(cluster, 5000)
            expected = [(1, 1000), (3, 4000)]
            try:
                rows = cluster.run_query(SQL)
            except psycopg.Error as error:
                return [f"the query failed with sqlstate={error.sqlstate}: {error}"]
            return [] if rows == expected else [f"rows={rows}, expected={expected}"]


run_check(find_violations)
