"""The query log has a line for a query that `cluster stop` ends.

CONTROL=1 sets --drain-timeout 2s, so that the node ends the query before the command does.
"""

import contextlib
import threading

import duckdb
import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

LONG_QUERY = "SELECT count(*) FROM events a JOIN events b USING (kind) WHERE a.note || b.note LIKE '%zz%'"


def run_long_query(cluster: Cluster) -> None:
    with contextlib.suppress(psycopg.Error):
        cluster.run_query(LONG_QUERY)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT i % 2 AS kind, md5(i::text) AS note FROM range(200000) r(i)) TO '{data}/events/a.parquet'")
        with Cluster(data, "--query-log", "--memory", "256MB", "--workers", "1", *(["--drain-timeout", "2s"] if IS_CONTROL else [])) as cluster:
            threading.Thread(target=run_long_query, args=(cluster,), daemon=True).start()
            assert wait_until(lambda: (LONG_QUERY,) in cluster.run_query("SELECT query FROM pg_stat_activity"), 60), "the query did not start"
            cluster.run_command("stop")
            log = (cluster.state_directory / "coordinator-1/queries.jsonl").read_text()
            return [] if LONG_QUERY in log else ["the query log has no line for the running query"]


run_check(find_violations)
