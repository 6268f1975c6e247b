"""One scan of a text column of 60 tenants does not end the node (B10, B11, F12).

The tenants' dictionaries together exceed the heap, so the query must not retain those that the cache evicts.
The unique column `note` has dictionaries because table `many` has a column of that name (DictionarySet.isReferencedKey).
CONTROL=1 reads the same rows with one query for each tenant.
"""

import contextlib
import os
import subprocess

import duckdb
import psycopg
from harness import BASE_PORT, IS_CONTROL, SLUICE, create_temp_directory, run_check, wait_until

MEMORY = os.environ.get("MEMORY", "128MB")
ROWS_PER_TENANT = int(os.environ.get("ROWS_PER_TENANT", "50000"))
SMALL_FILE_COUNT = int(os.environ.get("SMALL_FILE_COUNT", "3000"))
TENANT_COUNT = 60


def run_query(sql: str) -> object:
    try:
        with psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice", autocommit=True) as connection:
            return connection.execute(sql).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as data, contextlib.ExitStack() as stack:
        for name, row_count in (("events", TENANT_COUNT * ROWS_PER_TENANT), ("many", 100)):
            (data / name).mkdir()
            duckdb.execute(f"COPY (SELECT i // {ROWS_PER_TENANT} AS tenant_id, i AS id, md5(i::text) AS note FROM range({row_count}) r(i)) TO '{data}/{name}/a.parquet'")
        for index in range(SMALL_FILE_COUNT):
            (data / f"many/{index}.parquet").write_bytes((data / "many/a.parquet").read_bytes())
        node = subprocess.Popen([SLUICE, "node", f"--data={data}", f"--state-directory={data}/.state", "--threads=2", f"--memory={MEMORY}",
                                 f"--pg-port={BASE_PORT}", f"--http-port={BASE_PORT + 5}", f"--internal-port={BASE_PORT + 10}"], stderr=subprocess.DEVNULL)
        stack.callback(node.wait)
        stack.callback(node.kill)
        assert wait_until(lambda: run_query("SELECT 1") == 1, 60), "the node did not start"
        assert run_query("SELECT count(*), sum(id), max(note) FROM many")
        # The tenants' own queries fill the disk tier.
        tenant_conditions = [f"tenant_id = {tenant}" for tenant in range(TENANT_COUNT)]
        for index, condition in enumerate(tenant_conditions * 2 + (tenant_conditions if IS_CONTROL else ["true"] * 3)):
            sql = f"SELECT max(note || id) FROM events WHERE {condition} AND id % 999 <> {index}"
            if run_query(sql) is None:
                return [f"the node exited with status={node.wait(10)} in {sql=}"]
        return []


run_check(find_violations)
