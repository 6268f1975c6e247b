"""Fails if this bug returns: a query whose reads of S3 stall on all workers fails only after 42 s or more.

Trigger: default settings, three workers, and one query of each of three tables. S3 answers no read of the first table. It sends
the bodies of the second at one byte in 2 s, and so too the first body of the third.
Expected: two queries fail with a retryable error within 30 s of the first stalled read, and succeed once S3 answers again.
The third completes on another worker, before its first read times out.
CONTROL=1 lets S3 answer all reads at once.
"""

import concurrent.futures
import threading
import time

import psycopg
from harness import IS_CONTROL, Cluster, run_check
from s3_mock import TABLE_PREFIX, S3Handler, S3Server

ROW_COUNTS = {"silent": 200_000, "slow": 200_000, "slow_once": 1_000}
is_stalled, has_recovered = threading.Event(), threading.Event()
stall_times: dict[str, float] = {}


class StallingS3Handler(S3Handler):
    def send_body(self, status: int, body: bytes) -> None:
        table = self.path.split("/")[3] if status == 206 else None
        if table is None or not is_stalled.is_set() or has_recovered.is_set() or (table == "slow_once" and table in stall_times):
            super().send_body(status, body)
            return
        stall_times.setdefault(table, time.monotonic())
        self.close_connection = True
        if table != "silent":
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            for index in range(len(body)):
                self.wfile.write(body[index:index + 1])
                has_recovered.wait(2)
        has_recovered.wait()


def run_query(cluster: Cluster, table: str) -> tuple[float, object]:
    """Returns the seconds since the table's first stalled read, and the sum or the SQLSTATE."""
    try:
        outcome = cluster.run_query(f"SELECT sum(amount)::bigint FROM {table} WHERE tenant_id = 1")[0][0]
    except psycopg.Error as error:
        outcome = error.sqlstate
    end_time = time.monotonic()
    return end_time - stall_times.get(table, end_time), outcome


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = StallingS3Handler
        for table, row_count in ROW_COUNTS.items():
            server.put_file("0.parquet", {"tenant_id": [1] * row_count, "amount": [1] * row_count}, upload_time=0)
            server.objects[f"data/{table}/0.parquet"] = server.objects.pop(TABLE_PREFIX + "0.parquet")
        with server.create_cluster("--workers", "3") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
            if not IS_CONTROL:
                is_stalled.set()
            results = {"slow_once": run_query(cluster, "slow_once")}
            results |= zip(["silent", "slow"], executor.map(lambda table: run_query(cluster, table), ["silent", "slow"]))
            has_recovered.set()
            later_outcomes = {table: run_query(cluster, table)[1] for table in ROW_COUNTS}
    print("results:", results)
    violations = []
    for table, (seconds, outcome) in results.items():
        expected, max_seconds = (ROW_COUNTS[table], 22) if IS_CONTROL or table == "slow_once" else ("08006", 30)
        if seconds > max_seconds or outcome != expected:
            violations.append(f"{table=} elapsed_seconds={seconds:.1f} {outcome=}, {expected=} within {max_seconds} s")
        if later_outcomes[table] != ROW_COUNTS[table]:
            violations.append(f"{table=} after the recovery: expected={ROW_COUNTS[table]} actual={later_outcomes[table]}")
    return violations


run_check(find_violations)
