"""On S3, a light query keeps its answer while other tenants are compacted more often than the table can be listed.

A query of all tenants may fail with 72000, but must lack no row. CONTROL=1 adds the files, and removes none.
"""

import threading
import time

import psycopg
from harness import IS_CONTROL, Cluster, run_check
from s3_mock import S3Server

TENANT_COUNT = 450
LISTING_SECONDS = 0.2
COMPACTION_INTERVAL_SECONDS = 0.1
DURATION_SECONDS = 35


def compact_files(server: S3Server, stop: threading.Event) -> None:
    for tenant in range(1, TENANT_COUNT):
        if stop.wait(COMPACTION_INTERVAL_SECONDS):
            return
        server.put_file(f"tenant_id={tenant}/compacted.parquet", {"value": [2 * tenant, 2 * tenant + 1]})
        for index in () if IS_CONTROL else (0, 1):
            server.delete_file(f"tenant_id={tenant}/{index}.parquet")


def check_all_tenants(cluster: Cluster) -> list[str]:
    try:
        rows = cluster.run_query("SELECT count(DISTINCT value) FROM events")
    except psycopg.Error as error:
        print(f"all tenants: {error.sqlstate} {error}")
        return [] if error.sqlstate == "72000" else [f"all tenants: {error.sqlstate} {error}"]
    return [] if rows == [(2 * TENANT_COUNT,)] else [f"count(DISTINCT value): expected={2 * TENANT_COUNT} actual={rows}"]


def find_violations() -> list[str]:
    server = S3Server()
    server.before_page = lambda _: time.sleep(LISTING_SECONDS)
    for value in range(2 * TENANT_COUNT):
        server.put_file(f"tenant_id={value // 2}/{value % 2}.parquet", {"value": [value]}, upload_time=0)
    with server, server.create_cluster("--refresh-interval", "1s", "--max-staleness", "15s") as cluster:
        stop = threading.Event()
        compactor = threading.Thread(target=compact_files, args=(server, stop))
        compactor.start()
        deadline = time.monotonic() + DURATION_SECONDS
        try:
            while time.monotonic() < deadline:
                if (rows := cluster.run_query("SELECT count(*) FROM events WHERE tenant_id = 0")) != [(2,)]:
                    return [f"count(*): expected=2 actual={rows}"]
                time.sleep(0.5)
            return check_all_tenants(cluster)
        except psycopg.Error as error:
            return [f"light query: {error.sqlstate} {error}"]
        finally:
            stop.set()
            compactor.join()


run_check(find_violations)
