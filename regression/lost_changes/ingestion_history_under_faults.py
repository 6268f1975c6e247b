"""Each acknowledged row is in its table once, and each other batch whole or not at all, whatever fails.

Clients send batches and retries through two coordinators, over HTTP and COPY, while nodes are killed, paused and cut off, and the
store loses and delays requests. Sluice reads the table during the faults and after them, and PyIceberg after them.
CONTROL=1 injects no fault. For a long run, set:

    HISTORY_KINDS         any of directory, s3, seaweedfs and catalog, with commas
    HISTORY_ROUND_COUNT   rounds of all faults, of about 6 minutes for each kind
    HISTORY_SEED          the seed of the batches and faults
"""

import contextlib
import itertools
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import requests
from harness import IS_CONTROL, run_check, wait_until
from ingestion_faults import COORDINATOR_COUNT, FaultyCluster, Node, download_seaweed_objects, start_faulty_cluster
from ingestion_history import COLUMN_NAMES, COLUMNS, RETENTION_DAYS, Batch, Row, check_outcomes, check_rows, check_seeded_errors
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table import Table

KINDS = os.environ.get("HISTORY_KINDS", "s3").split(",")
ROUND_COUNT = int(os.environ.get("HISTORY_ROUND_COUNT", "0"))
SEED = int(os.environ.get("HISTORY_SEED", "1"))
SHORT_FAULT_NAMES = ["pause_past_version", "cut_off", "kill_in_append"]
LONG_FAULT_NAMES = ["short_pauses", "pause_in_rewrite", "store_faults", "pause_past_snapshot", "kill_in_rewrite", "terminate", "kill_all"]
FAULT_NAMES = (SHORT_FAULT_NAMES + LONG_FAULT_NAMES) * ROUND_COUNT or SHORT_FAULT_NAMES
MAX_DELAY_SECONDS = 25 if ROUND_COUNT else 4
TABLE_ARGUMENTS = [COLUMNS, "--retention-days", str(RETENTION_DAYS), "--deletion-delay", "2s"]
CLIENT_COUNT = 8
REJECTING_STATES = {"53000", "58030", "40001"}
UNKNOWN_STATES = {"40003", "57P01", "57P03", None}  # None is a lost connection.


def connect_node(node: Node) -> psycopg.Connection:
    return psycopg.connect(host="127.0.0.1", port=node.pg_port, user="sluice", dbname="sluice", autocommit=True, connect_timeout=2,
                           options="-c statement_timeout=60s")


class Workload:
    def __init__(self, cluster: FaultyCluster) -> None:
        self.cluster, self.coordinators = cluster, cluster.nodes[:COORDINATOR_COUNT]
        self.batches: dict[int, Batch] = {}
        self.batch_ids = itertools.count()
        self.is_stopped = threading.Event()
        self.violations: list[str] = []
        self.event_counts: Counter[str] = Counter()

    def create_batch(self, generator: random.Random, has_key: bool, uses_copy: bool = False) -> Batch:
        row_count = 12_000 if generator.random() < 0.005 else generator.choice((1, 2, 5, 20, 100))
        batch = Batch(next(self.batch_ids), row_count, has_key, uses_copy=uses_copy)
        self.batches[batch.batch_id] = batch
        return batch

    def classify_error(self, state: str | None, message: str) -> str:
        self.event_counts[f"error {state}"] += 1
        if state not in REJECTING_STATES | UNKNOWN_STATES:
            self.violations.append(f"a valid batch got the undocumented {state=}: {message}")
        return "rejected" if state in REJECTING_STATES else "unknown"

    def post_batch(self, node: Node, batch: Batch, timeout_seconds: float, query: str = "") -> str:
        headers = {"Content-Type": "text/csv" if batch.is_csv() else "application/x-ndjson"}
        if batch.has_key:
            headers["Idempotency-Key"] = str(batch.batch_id)
        try:
            reply = requests.post(f"http://127.0.0.1:{node.http_port}/v1/tables/events/rows{query}", batch.format_content(),
                                  headers=headers, timeout=timeout_seconds)
        except requests.RequestException as error:
            return "rejected" if "Connection refused" in str(error) else "unknown"
        if not reply.ok:
            return self.classify_error(reply.json()["sqlstate"], reply.text)
        if reply.json()["row_count"] != len(batch.build_sent_rows()):
            self.violations.append(f"{batch} got reply={reply.text}")
        return "duplicate" if reply.json()["duplicate"] else "committed"

    def copy_batch(self, node: Node, batch: Batch) -> str:
        key_option = f", IDEMPOTENCY_KEY '{batch.batch_id}'" if batch.has_key else ""
        try:
            connection = connect_node(node)
        except psycopg.OperationalError:
            return "rejected"
        try:
            with connection, connection.cursor() as cursor:
                with cursor.copy(f"COPY events FROM STDIN (FORMAT csv, HEADER{key_option})") as copy:
                    copy.write(batch.format_content())
                if cursor.rowcount not in (0, len(batch.build_sent_rows())):
                    self.violations.append(f"{batch} got COPY {cursor.rowcount}")
                return "committed" if cursor.rowcount else "duplicate"
        except psycopg.Error as error:
            return self.classify_error(error.sqlstate, str(error))

    def send_batches(self, client_index: int) -> None:
        """Even clients wait for each reply, so they hear a paused node's. Odd ones time out and retry on any coordinator."""
        generator = random.Random(SEED * 1000 + client_index)
        while not self.is_stopped.is_set():
            batch = self.create_batch(generator, generator.random() < 0.8, client_index % 4 == 0)
            max_request_count = generator.choice((1, 20, 20, 20))
            if generator.random() < 0.2:  # This repeats a batch that is old, or that another client is sending now.
                earlier = self.batches.get(batch.batch_id - generator.choice((1, 2, 3, generator.randint(0, batch.batch_id))), batch)
                batch = earlier if earlier.has_key else batch
            for _ in range(max_request_count):
                node = generator.choice(self.coordinators)
                if batch.uses_copy:
                    outcome = self.copy_batch(node, batch)
                else:
                    outcome = self.post_batch(node, batch, 600 if client_index % 2 == 0 else generator.choice((0.1, 0.3, 1)))
                batch.outcomes.append(outcome)
                if outcome in ("committed", "duplicate") or (outcome == "unknown" and not batch.has_key) or self.is_stopped.wait(0.2):
                    break

    def drive_commits(self, node: Node) -> None:
        """Keeps `node` committing while the other clients wait for the other coordinator."""
        generator = random.Random(SEED + node.http_port)
        while not self.is_stopped.wait(0.05):
            batch = self.create_batch(generator, True)
            batch.outcomes.append(self.post_batch(node, batch, 600))

    def append_with_pyiceberg(self) -> None:
        generator = random.Random(SEED)
        while not self.is_stopped.wait(1):
            batch, table = self.create_batch(generator, False), self.cluster.location.load_table("events")
            try:
                table.append(pa.Table.from_pylist([dict(zip(COLUMN_NAMES, row)) for row in batch.build_rows()], table.schema().as_arrow()))
                batch.outcomes.append("committed")
                self.event_counts["PyIceberg append"] += 1
            except CommitFailedException:
                batch.outcomes.append("rejected")

    def read_batches(self, node: Node) -> None:
        """A query may fail, but its result has only whole batches, and all that this coordinator's last result had."""
        last_ids: set[int] = set()
        while not self.is_stopped.wait(1):
            try:
                with connect_node(node) as connection:
                    rows = connection.execute("SELECT batch_id, count(*), sum(row_index) FROM events WHERE row_index >= 0 GROUP BY 1").fetchall()
            except psycopg.Error as error:
                self.event_counts[f"query error {error.sqlstate} {(error.diag.message_primary or '')[:60]}"] += 1
                continue
            self.event_counts["query"] += 1
            self.violations += [f"a query saw {row_count=} of {self.batches[batch_id]}" for batch_id, row_count, index_sum in rows
                                if (row_count, index_sum) != (self.batches[batch_id].row_count, sum(range(row_count)))]
            batch_ids = {row[0] for row in rows}
            if last_ids - batch_ids:
                self.violations.append(f"a query lacks batch_count={len(last_ids - batch_ids)} that the one before it had")
            last_ids = batch_ids

    def run_clients(self, inject_faults: Callable[[], None]) -> None:
        with ThreadPoolExecutor(32) as executor:
            futures = [executor.submit(self.send_batches, client_index) for client_index in range(CLIENT_COUNT)]
            futures += [executor.submit(task, node) for task in (self.drive_commits, self.read_batches) for node in self.coordinators]
            if self.cluster.location.kind == "catalog":
                futures.append(executor.submit(self.append_with_pyiceberg))
            try:
                inject_faults()
            except BaseException:
                self.cluster.stop_nodes()
                raise
            finally:
                self.is_stopped.set()
                self.cluster.end_faults()
        for future in futures:
            future.result()


def inject_faults(cluster: FaultyCluster, workload: Workload) -> None:
    if not wait_until(lambda: sum(batch.is_acknowledged() for batch in list(workload.batches.values())) > 20, 120):
        raise RuntimeError("the coordinators acknowledge no batches")
    for name in [] if IS_CONTROL else FAULT_NAMES:
        cluster.inject_fault(name)
        time.sleep(1)


def check_snapshot_files(table: Table, stored_paths: set[str]) -> list[str]:
    """Reading fails if a manifest is missing."""
    manifests = {manifest.manifest_path: manifest for snapshot in table.snapshots() for manifest in snapshot.manifests(table.io)}
    paths = {entry.data_file.file_path for manifest in manifests.values() for entry in manifest.fetch_manifest_entry(table.io)}
    return [f"a snapshot needs the missing {path=}" for path in paths - stored_paths]


def fetch_rows(node: Node) -> list[Row]:
    """A query that outlasts the table's deletion delay may fail with 58P01."""
    with connect_node(node) as connection:
        for _ in range(3):
            with contextlib.suppress(psycopg.errors.UndefinedFile):
                return connection.execute("SELECT * FROM events").fetchall()
        return connection.execute("SELECT * FROM events").fetchall()


def check_coordinator(workload: Workload, node: Node) -> list[str]:
    """Once a last batch is visible, so are all earlier ones."""
    batch = workload.create_batch(random.Random(SEED), True)

    def send_batch() -> bool:
        batch.outcomes.append(workload.post_batch(node, batch, 60, "?wait=visible"))
        return batch.is_acknowledged()

    if not wait_until(send_batch, 60):
        return [f"after the faults, http_port={node.http_port} does not acknowledge {batch}"]
    return [f"pg_port={node.pg_port}: {line}" for line in check_rows(workload.batches.values(), fetch_rows(node))]


def check_location(kind: str) -> list[str]:
    with start_faulty_cluster(kind, TABLE_ARGUMENTS, SEED, MAX_DELAY_SECONDS) as cluster:
        workload = Workload(cluster)
        workload.run_clients(lambda: inject_faults(cluster, workload))
        violations = [line for node in workload.coordinators for line in check_coordinator(workload, node)]
        cluster.stop_nodes()
        if kind == "seaweedfs":
            download_seaweed_objects()
        table, batches = cluster.location.load_table("events"), list(workload.batches.values())
        rows = [tuple(row.values()) for row in table.scan().to_arrow().to_pylist()]
        counts = sum((proxy.fault_counts for proxy in cluster.proxies), workload.event_counts + cluster.signal_counts)
        counts.update(outcome for batch in batches for outcome in batch.outcomes)
        print(f"{kind}: seed={SEED} row_count={len(rows)} commit_count={table.metadata.last_sequence_number} {dict(counts)}", flush=True)
        violations += workload.violations + check_outcomes(batches) + [f"PyIceberg: {line}" for line in check_rows(batches, rows)]
        violations += check_snapshot_files(table, set(cluster.location.list_files()))
        return [f"{kind}: {line}" for line in violations or check_seeded_errors(batches, rows)]


run_check(lambda: [violation for kind in KINDS for violation in check_location(kind)])
