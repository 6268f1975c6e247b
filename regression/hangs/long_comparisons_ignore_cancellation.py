"""A cancelled statement stops within a step in which thousands of short values are compared with a long one, or a long constant is aggregated."""

import contextlib
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, wait_until

ROW_COUNT = 20_000
# Each comparison with this document scans its 6 MB. Without a check of the cancellation, one step takes far longer than the timeout.
LONG_DOCUMENT = "[[" + "1, " * 2_000_000 + "1], 2]"
RELEASE_TIMEOUT_SECONDS = 3
STATEMENTS = [
    "SELECT cardinality(max(ARRAY[body])) FROM documents",
    "SELECT max_by(id, body) FROM documents",
    "SELECT id FROM documents ORDER BY body DESC LIMIT 1",
    "SELECT count(*) FROM documents WHERE body < (SELECT body FROM documents WHERE id = 0)",
    "SELECT sum(cardinality(greatest_body)) FROM (SELECT max(ARRAY[body]) OVER (ORDER BY id) AS greatest_body FROM documents) d",
    "SELECT approx_count_distinct(repeat('x', 30000000)), max(repeat('y', 30000000)) FROM documents",
]


def count_instances(port: int) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        return next(float(line.split()[1]) for line in response.read().decode().splitlines() if line.startswith("sluice_live_instances "))


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "documents").mkdir()
        bodies = pa.array([LONG_DOCUMENT, *(f"[{index}]" for index in range(1, ROW_COUNT))], pa.json_())
        pq.write_table(pa.table({"id": range(ROW_COUNT), "body": bodies}), data / "documents/0.parquet", use_dictionary=False)
        with Cluster(data, "--workers", "1") as cluster, cluster.connect() as connection:
            port = cluster.list_nodes("worker")[0]["http_port"]
            connection.execute("SELECT max(length(body::text)), max(id) FROM documents")
            connection.execute("SET statement_timeout = '2s'")
            for sql in STATEMENTS:
                with contextlib.suppress(psycopg.errors.QueryCanceled):
                    connection.execute(sql)
                if not wait_until(lambda: count_instances(port) == 0, RELEASE_TIMEOUT_SECONDS):
                    return [f"{sql}: an instance still runs after timeout_seconds={RELEASE_TIMEOUT_SECONDS}"]
    return []


run_check(find_violations)
