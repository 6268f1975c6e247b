"""The query log has a line for a query that was running when its coordinator was killed.

CONTROL=1 stops the coordinator with `cluster stop`.
"""

import os
import signal

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

QUERY = "SELECT md5(n::text) FROM events"


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"n": range(100_000)}), data / "events/a.parquet")
        with Cluster(data, "--query-log", "--memory", "256MB", "--workers", "1") as cluster, cluster.connect() as connection:
            connection.execute(f"DECLARE export CURSOR WITH HOLD FOR {QUERY}")
            connection.execute("FETCH 1 FROM export")
            if not IS_CONTROL:
                os.kill(cluster.list_nodes("coordinator")[0]["pid"], signal.SIGKILL)
            cluster.run_command("stop")
            log = (cluster.state_directory / "coordinator-1/queries.jsonl").read_text()
            return [] if QUERY in log else ["the query log has no line for the running query"]


run_check(find_violations)
