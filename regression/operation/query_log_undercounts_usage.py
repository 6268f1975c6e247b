"""Each query has one line in the query log, with the usage of all workers, also if a worker is paused when the coordinator stops.

CONTROL=1 uses one worker.
"""

import contextlib
import json
import os
import signal
from typing import Any

import duckdb
import psycopg
import requests
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 600_000
QUERY_COUNT = 50
SQL = "SELECT sum(event_id % 7) FROM events"


def read_entries(cluster: Cluster) -> list[dict[str, Any]]:
    complete_lines = (cluster.state_directory / "coordinator-1/queries.jsonl").read_text().split("\n")[:-1]
    return [json.loads(line) for line in complete_lines if SQL in line]


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT i // 3000 AS tenant_id, i AS event_id FROM range({ROW_COUNT}) r(i)) "
                       f"TO '{data}/events/a.parquet' (ROW_GROUP_SIZE 30000)")
        with (Cluster(data, "--workers", "1" if IS_CONTROL else "3", "--memory", "400MB", "--query-log") as cluster,
              cluster.connect(options="-c sluice.reuse_partial_results=off") as connection):
            for _ in range(QUERY_COUNT):
                connection.execute(SQL)
            assert wait_until(lambda: len(read_entries(cluster)) >= QUERY_COUNT, 60), "the query log lacks lines"
            violations: list[str] = []
            for entry in read_entries(cluster):
                report = requests.get(f"http://127.0.0.1:{cluster.http_port}/v1/query/{entry['query_id']}", timeout=60).json()
                if entry["scanned_row_count"] < ROW_COUNT or entry["cpu_millis"] != report["cpu_millis"]:
                    violations.append(f"the log has scanned_row_count={entry['scanned_row_count']} cpu_millis={entry['cpu_millis']}, "
                                      f"but the API has {report['scanned_row_count']} and {report['cpu_millis']}")

            # Only the coordinator stops, so the paused worker neither reports its usage nor closes its link.
            coordinator_pid = cluster.list_nodes("coordinator")[0]["pid"]
            os.kill(cluster.list_nodes("worker")[0]["pid"], signal.SIGSTOP)
            connection.execute("SET statement_timeout = 200")
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                connection.execute(SQL)
            os.kill(coordinator_pid, signal.SIGTERM)
            assert wait_until(lambda: not cluster.list_nodes("coordinator")[0]["running"], 120), "the coordinator still runs"
            if (line_count := len(read_entries(cluster))) != QUERY_COUNT + 1:
                violations.append(f"line_count={line_count} after the stop, expected {QUERY_COUNT + 1}")
            return violations


run_check(find_violations)
