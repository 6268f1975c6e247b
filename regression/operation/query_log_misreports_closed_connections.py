"""The query log has 57P01 for the queries and cursors whose connections the drain timeout or pg_terminate_backend closes.

CONTROL=1 lets the clients close their connections first, for which the log has 57014.
"""

import contextlib
import http.client
import json

import duckdb
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

JOIN_CLAUSE = "FROM events a JOIN events b USING (kind)"
CLIENT_NAMES = ("postgres", "terminated", "http", "cursor")


def format_long_query(client_name: str) -> str:
    return f"SELECT count(*) AS {client_name}_result {JOIN_CLAUSE} WHERE a.note || b.note LIKE '%zz%'"


def count_started_queries(cluster: Cluster) -> int:
    return sum(JOIN_CLAUSE in sql for (sql,) in cluster.run_query("SELECT sql FROM system.queries"))


def read_sqlstates(cluster: Cluster, client_name: str) -> list[str]:
    complete_lines = (cluster.state_directory / "node-1/queries.jsonl").read_text().split("\n")[:-1]
    return [json.loads(line)["sqlstate"] for line in complete_lines if f"{client_name}_result" in line]


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT i % 2 AS kind, md5(i::text) AS note FROM range(200000) r(i)) TO '{data}/events/a.parquet'")
        with Cluster(data, "--query-log", "--workers", "0", "--drain-timeout", "1s") as cluster, contextlib.ExitStack() as clients:
            cursor, postgres, terminated = (clients.enter_context(contextlib.closing(cluster.connect())) for _ in range(3))
            cursor.execute(f"BEGIN; DECLARE pairs CURSOR FOR SELECT a.note AS cursor_result {JOIN_CLAUSE}; FETCH 1 FROM pairs")
            postgres.pgconn.send_query(format_long_query("postgres").encode())
            terminated.pgconn.send_query(format_long_query("terminated").encode())
            http_connection = clients.enter_context(contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.http_port)))
            http_connection.request("POST", "/v1/query", json.dumps({"sql": format_long_query("http")}), {"Content-Type": "application/json"})
            assert wait_until(lambda: count_started_queries(cluster) == len(CLIENT_NAMES), 60), "the queries did not start"
            if IS_CONTROL:
                clients.close()
            else:
                cluster.run_query(f"SELECT pg_terminate_backend({terminated.info.backend_pid})")
            closed_names = CLIENT_NAMES if IS_CONTROL else ["terminated"]
            assert wait_until(lambda: all(read_sqlstates(cluster, name) for name in closed_names), 60), f"no lines for {closed_names=}"
            cluster.run_command("stop")
            expected = ["57014" if IS_CONTROL else "57P01"]
            return [f"client={name}: {expected=} {actual=}" for name in CLIENT_NAMES if (actual := read_sqlstates(cluster, name)) != expected]


run_check(find_violations)
