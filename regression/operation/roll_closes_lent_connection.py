"""`cluster roll` fails no statement of a connection that lives for 10 s and is idle for 5 s between two statements.

A pool does not test a connection that it has lent. CONTROL=1 idles for 1 s.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

IDLE_SECONDS = 1 if IS_CONTROL else 5


def run_client(cluster: Cluster, first_index: int, stop_event: threading.Event) -> list[str]:
    """The client of the first coordinator uses autocommit, and the other a transaction."""
    ports = f"{cluster.pg_port + first_index},{cluster.pg_port + 1 - first_index}"
    failures = []
    while not stop_event.is_set():
        try:
            with cluster.connect(host="127.0.0.1,127.0.0.1", port=ports, autocommit=first_index == 0) as connection:
                for idle_seconds in (0, IDLE_SECONDS, IDLE_SECONDS):
                    time.sleep(idle_seconds)
                    assert connection.execute("SELECT sum(amount) FROM events").fetchall() == [(3,)]
        except psycopg.Error as error:
            failures.append(f"{first_index=} sqlstate={error.sqlstate} {error}")
    return failures


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [1, 2]}), data / "events" / "a.parquet")
        stop_event = threading.Event()
        with Cluster(data, "--coordinators", "2", "--threads", "1", "--memory", "256MB") as cluster, ThreadPoolExecutor(2) as executor:
            clients = [executor.submit(run_client, cluster, index, stop_event) for index in range(2)]
            try:
                cluster.run_command("roll")
            finally:
                stop_event.set()
            return [failure for client in clients for failure in client.result()]


run_check(find_violations)
