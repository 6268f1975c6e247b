"""A node whose tenants' dictionaries of the column `events.note` together exceed its heap."""

import contextlib
import os
import subprocess
import threading

import duckdb
import psycopg
from harness import BASE_PORT, SLUICE, create_temp_directory, wait_until

MEMORY = os.environ.get("MEMORY", "128MB")
ROWS_PER_TENANT = int(os.environ.get("ROWS_PER_TENANT", "50000"))
SMALL_FILE_COUNT = int(os.environ.get("SMALL_FILE_COUNT", "3000"))
TENANT_COUNT = 60
FETCH_TIMEOUT_SECONDS = 30


def run_query(sql: str) -> object:
    try:
        with psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice", autocommit=True) as connection:
            return connection.execute(sql).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def start_node(stack: contextlib.ExitStack) -> subprocess.Popen[bytes]:
    """The unique column `note` has dictionaries because table `many` has a column of that name (DictionarySet.isReferencedKey)."""
    data = stack.enter_context(create_temp_directory())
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
    for index in range(2 * TENANT_COUNT):
        assert run_query(f"SELECT max(note || id) FROM events WHERE tenant_id = {index % TENANT_COUNT} AND id % 999 <> {index}")
    return node


def open_cursor(sql: str, stack: contextlib.ExitStack) -> tuple[psycopg.Connection, tuple[object, ...]]:
    """Returns the connection of cursor `c` and its first row. Raises QueryCanceled after FETCH_TIMEOUT_SECONDS."""
    connection = stack.enter_context(contextlib.closing(psycopg.connect(host="127.0.0.1", port=BASE_PORT, user="sluice")))
    # statement_timeout would also end the cursor while it is idle.
    timer = threading.Timer(FETCH_TIMEOUT_SECONDS, connection.cancel)
    timer.start()
    try:
        connection.execute(f"DECLARE c CURSOR FOR {sql}")
        return connection, connection.execute("FETCH 1 FROM c").fetchone()
    finally:
        timer.cancel()
