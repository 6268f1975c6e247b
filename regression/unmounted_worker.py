"""A cluster whose third worker has an empty tmpfs at or below its --data. With CONTROL=1 that worker has the data."""

import contextlib
import os
import subprocess
from collections.abc import Iterator

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, SLUICE, Cluster, create_temp_directory, wait_until

TENANT_COUNT, ROWS_PER_TENANT = 200, 30_000
ROW_COUNT = TENANT_COUNT * ROWS_PER_TENANT
TABLE_NAMES = ("sorted_events", "unsorted_events")


@contextlib.contextmanager
def start_cluster(empty_directory: str = ".") -> Iterator[Cluster]:
    with create_temp_directory() as directory:
        data, event_ids = directory / "data", np.arange(ROW_COUNT)
        for name, tenant_ids in zip(TABLE_NAMES, (event_ids // ROWS_PER_TENANT, event_ids % TENANT_COUNT), strict=True):
            (data / name).mkdir(parents=True)
            pq.write_table(pa.table({"tenant_id": tenant_ids, "amount": np.ones_like(event_ids)}),
                           data / name / "a.parquet", row_group_size=120_000)
        prefix = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]),
                  "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', str(data / empty_directory)]
        command = [SLUICE, "node", "--role=worker", f"--data={data}", "--memory=512MB", "--threads=2",
                   f"--join=127.0.0.1:{BASE_PORT + 10}", f"--http-port={BASE_PORT + 40}",
                   f"--internal-port={BASE_PORT + 41}", f"--state-directory={directory / 'worker-3'}"]
        with (Cluster(data, "--memory", "512MB") as cluster,
              subprocess.Popen(command if IS_CONTROL else prefix + command) as worker):
            try:
                sql = "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'active'"
                assert wait_until(lambda: cluster.run_query(sql) == [(3,)], 120), cluster.run_query("SELECT * FROM system.nodes")
                yield cluster
            finally:
                worker.kill()


def check_sum(connection: psycopg.Connection, source: str, expected: int) -> list[str]:
    sql = f"SELECT sum(amount) FROM {source}"
    try:
        rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        return [f"sqlstate={error.sqlstate} {sql}: {error}"]
    return [] if rows == [(expected,)] else [f"{sql}: expected={expected} actual={rows}"]
