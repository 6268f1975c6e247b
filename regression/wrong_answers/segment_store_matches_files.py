"""A cluster with a segment store answers as DuckDB does on the files, while files, schemas, workers and the store change.

Indexed rows must come from the store, also on a replaced worker. A damaged or deleted store must be built again.
"""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import duckdb
import pyarrow as pa
from harness import SLUICE, Cluster, create_temp_directory, run_check, wait_until
from heap_probe import sum_metrics
from iceberg_commits import append_deletes, append_file, publish_metadata, write_file
from pyiceberg.catalog.sql import SqlCatalog

TIMEOUT_SECONDS = 90
TICKET_COUNT = 30_000
QUERIES = [
    "SELECT count(*), sum(amount), count(DISTINCT user_id), min(event_time), max(page) FROM events",
    "SELECT tenant_id, count(*), sum(amount) FROM events WHERE amount % 3 = 0 GROUP BY 1 ORDER BY 1 NULLS LAST",
    "SELECT page, count(*), count(DISTINCT user_id) FROM events WHERE tenant_id = 0 AND event_time >= '2026-01-02' GROUP BY 1 ORDER BY 1 NULLS LAST",
    "SELECT plan, count(*), sum(amount) FROM events JOIN users USING (tenant_id, user_id) WHERE tenant_id = 0 GROUP BY 1 ORDER BY 1",
    "SELECT tenant_id, count(*), sum(amount) FROM events WHERE tenant_id IN (1, 77, 203) GROUP BY 1 ORDER BY 1",
    "SELECT amount, page FROM events WHERE tenant_id = 1 ORDER BY event_time DESC, amount LIMIT 20",
]
TICKET_QUERY = "SELECT count(*), sum(ticket_id) FROM tickets WHERE tenant_id = 1"


def write_events(data: Path, name: str, first_row: int, row_count: int, added_columns: str = "") -> None:
    staged_path = data / "staged.tmp"
    duckdb.sql(f"""COPY (SELECT CASE WHEN i % 997 = 0 THEN NULL WHEN i % 4 < 3 THEN i % 4 // 2 ELSE i % 301 END AS tenant_id,
        TIMESTAMP '2026-01-01' + to_seconds(i) AS event_time, (hash(i) % 9000)::BIGINT * 1000003 AS user_id,
        'page ' || nullif(i % 13 + i // 100000, 5) AS page, i AS amount {added_columns}
        FROM range({first_row}, {first_row + row_count}) t(i)) TO '{staged_path}' (FORMAT parquet)""")
    staged_path.rename(data / "events" / f"{name}.parquet")


def add_field_ids(rows: pa.Table) -> pa.Table:
    return rows.cast(pa.schema(field.with_metadata({"PARQUET:field_id": str(number)}) for number, field in enumerate(rows.schema, 1)))


class Checker:
    def __init__(self, cluster: Cluster, data: Path) -> None:
        self.cluster, self.data = cluster, data
        self.queries = list(QUERIES)
        self.violations: list[str] = []

    def compare_answers(self, stage: str) -> None:
        """Repeats each query, so that cached partial results take part."""
        with duckdb.connect() as oracle:
            for table in ("events", "users"):
                oracle.execute(f"CREATE VIEW {table} AS FROM read_parquet('{self.data}/{table}/*.parquet', union_by_name = true)")
            expected_count = oracle.execute("SELECT count(*) FROM events").fetchall()
            self.expect(stage, "the files did not become visible", lambda: self.cluster.run_query("SELECT count(*) FROM events") == expected_count)
            with self.cluster.connect() as connection:
                for sql in self.queries:
                    expected = oracle.execute(sql).fetchall()
                    if any(connection.execute(sql).fetchall() != expected for _ in range(5)):
                        self.violations.append(f"stage={stage}: wrong answer of {sql}")

    def count_file_bytes(self) -> float:
        return sum(sum_metrics(node["http_port"], "sluice_storage_read_bytes_total") for node in self.cluster.list_nodes("worker"))

    def reads_no_file(self, stage: str) -> bool:
        previous_bytes = self.count_file_bytes()
        self.compare_answers(stage)
        return self.count_file_bytes() == previous_bytes

    def compare_until_indexed(self, stage: str) -> None:
        self.compare_answers(stage)
        self.expect(stage, "queries still read files", lambda: self.is_indexed() and self.reads_no_file(stage))

    def is_indexed(self) -> bool:
        return self.cluster.run_query("SELECT sum(unindexed_row_count) FROM system.tables") == [(0,)]

    def expect(self, stage: str, problem: str, predicate: Callable[[], object]) -> None:
        if not wait_until(predicate, TIMEOUT_SECONDS):
            self.violations.append(f"stage={stage}: {problem} after {TIMEOUT_SECONDS} s")

    def replace_workers(self) -> None:
        for node in self.cluster.list_nodes("worker"):
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda: not all(other["running"] for other in self.cluster.list_nodes("worker")), TIMEOUT_SECONDS)
            shutil.rmtree(self.cluster.state_directory / node["node_id"] / "cache", ignore_errors=True)
            self.cluster.run_command("restart", "--node", node["node_id"])


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        data, store = directory / "data", directory / "store"
        for table_directory in ("events", "users", "tickets/metadata"):
            (data / table_directory).mkdir(parents=True)
        for index in range(3):
            write_events(data, f"large_{index}", 200_000 * index, 200_000)
        duckdb.sql(f"""COPY (SELECT i % 2 AS tenant_id, i // 2 * 1000003 AS user_id, 'plan ' || i % 7 AS plan FROM range(20000) t(i))
            TO '{data}/users/users.parquet'""")

        tickets = pa.table({"ticket_id": range(TICKET_COUNT), "tenant_id": [number % 2 for number in range(TICKET_COUNT)]})
        catalog = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{directory}/warehouse")
        catalog.create_namespace("db")
        table = catalog.create_table("db.tickets", tickets.schema)
        append_file(table, write_file(directory / "tickets.parquet", add_field_ids(tickets)))
        publish_metadata(table, data / "tickets/metadata/v1.metadata.json", ["append"])

        subprocess.run([SLUICE, "index", "--data", data, "--segment-store", store, "--workers", "2", "--threads", "2", "--memory", "1GB"],
                       check=True, capture_output=True)
        with Cluster(data, "--segment-store", str(store), "--refresh-interval", "500ms", "--rows-per-partition", "20000") as cluster:
            checker = Checker(cluster, data)
            checker.compare_answers("indexed")
            if checker.count_file_bytes() > 0:
                checker.violations.append("workers have read files that were indexed")

            append_deletes(table, directory / "deletes.parquet", add_field_ids(pa.table({"ticket_id": range(0, TICKET_COUNT, 3)})))
            publish_metadata(table, data / "tickets/metadata/v2.metadata.json", ["append", "delete"])
            remaining = [number for number in range(1, TICKET_COUNT, 2) if number % 3 != 0]
            checker.expect("deletes", "deleted rows remain", lambda: cluster.run_query(TICKET_QUERY) == [(len(remaining), sum(remaining))])

            write_events(data, "small", 600_000, 3000)
            (data / "events/large_1.parquet").unlink()
            checker.compare_until_indexed("arrival and removal")

            write_events(data, "wider", 603_000, 150_000, ", i % 11 AS score")
            checker.queries.append("SELECT score, count(*), sum(amount) FROM events WHERE tenant_id = 0 GROUP BY 1 ORDER BY 1 NULLS LAST")
            checker.compare_until_indexed("new column")

            for path in [path for path in (store / "data").rglob("*") if path.is_file()]:
                path.write_bytes(bytes(path.stat().st_size))
            checker.replace_workers()
            checker.compare_until_indexed("damaged store")

            checker.replace_workers()
            checker.compare_answers("replaced workers")
            if checker.count_file_bytes() > 0:
                checker.violations.append("replaced workers have read files")

            generations = set((store / "logs").iterdir())
            store.rename(directory / "deleted")
            checker.queries.append("SELECT plan, count(*) FROM users GROUP BY 1 ORDER BY 1")
            checker.compare_answers("deleted store")
            checker.expect("deleted store", "it has no new logs", lambda: set(store.glob("logs/*")) - generations)
            checker.compare_until_indexed("rebuilt store")
            return checker.violations


run_check(find_violations)
