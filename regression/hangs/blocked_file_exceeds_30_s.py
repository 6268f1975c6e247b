"""Cold queries that need a file whose open(2) blocks end or fail within 30 s, with 2 s of slack.

A write lease blocks that file for 43 s. Without it they take 2 to 5 s. CONTROL=1 takes no lease.
"""

import fcntl
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

WORKER_COUNT, FILE_COUNT, LEASE_SECONDS = "4", 20, 43
QUERIES = ["SELECT (geo).zone, count(*), min(note), sum((payload::json->>'n')::int) FROM events WHERE tenant_id = 1 GROUP BY 1",
           "SELECT (geo).city, count(DISTINCT amount) FROM events WHERE tenant_id = 1 GROUP BY 1",
           "SELECT count(*), max(payload::json->>'plan') FROM events WHERE tenant_id IN (1, 2)",
           "SELECT (geo).zone, max(note) FROM events WHERE tenant_id = 2 GROUP BY 1"]


def run_timed_query(cluster: Cluster, index: int) -> tuple[int, int, str]:
    time.sleep(1.5 * index)
    start_time, outcome = time.monotonic(), "complete"
    try:
        cluster.run_query(QUERIES[index])
    except psycopg.Error as error:
        outcome = error.sqlstate
    return index, round(time.monotonic() - start_time), outcome


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for index in range(FILE_COUNT):
            duckdb.execute(f"""COPY (SELECT 1 + id // 30000 AS tenant_id, id AS amount, md5(id::text) AS note, {{'zone': id % 60, 'city': 'c' || id % 99}} AS geo,
                '{{"n": ' || id || ', "plan": "p"}}' AS payload FROM range(60000) AS series (id)) TO '{data}/events/{index}.parquet' (ROW_GROUP_SIZE 10000)""")
        with Cluster(data, "--workers", WORKER_COUNT, "--memory", "500MB", "--rows-per-partition", "20000") as cluster, ThreadPoolExecutor() as executor:
            cluster.run_query("SELECT count(*) FROM events")
            time.sleep(5)
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            descriptor = os.open(data / "events/7.parquet", os.O_RDONLY)
            if not IS_CONTROL:
                fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            (timer := threading.Timer(LEASE_SECONDS, os.close, [descriptor])).start()
            outcomes = list(executor.map(lambda index: run_timed_query(cluster, index), range(len(QUERIES))))
            timer.cancel()
            print(outcomes, cluster.run_query("SELECT attempt_count, elapsed_millis FROM system.queries WHERE elapsed_millis > 5000"))
            return [f"{index=} {seconds=} {outcome=}" for index, seconds, outcome in outcomes if seconds > 32]


run_check(find_violations)
