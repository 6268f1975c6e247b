"""postgres_fdw plans with Sluice's estimates, a viewer gets a JSON plan, and a tool cancels the queries with its marker."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, create_temp_directory, run_check, start_postgres, wait_until

ROW_COUNT = 5000
ENDLESS_QUERY = "SELECT /* dashboard 7 */ count(*) FROM items a, items b, items c WHERE (a.id * b.id + c.id) % 7 = 3"
MARKED_BACKENDS = "FROM pg_stat_activity WHERE query LIKE '%dashboard 7%' AND state = 'active' AND pid <> pg_backend_pid()"


def query_foreign_table(cluster: Cluster) -> tuple[Any, Any]:
    with start_postgres() as postgres:
        postgres.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER sluice FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '127.0.0.1', port '{cluster.pg_port}', dbname 'sluice', use_remote_estimate 'true');
            CREATE USER MAPPING FOR postgres SERVER sluice OPTIONS (user 'sluice');
            CREATE FOREIGN TABLE items (id bigint) SERVER sluice""")
        [(plan,)] = postgres.execute("EXPLAIN (FORMAT JSON) TABLE items").fetchall()
        return plan[0]["Plan"]["Plan Rows"], postgres.execute(
            "SELECT sum(id) FROM items JOIN generate_series(1::bigint, 3) id USING (id)").fetchall()


def list_scans(node: dict[str, Any]) -> list[tuple[str, int]]:
    scans = [(node["Relation Name"], node["Actual Rows"])] if node["Node Type"] == "Scan" else []
    return scans + [scan for child in node.get("Plans", []) for scan in list_scans(child)]


def run_endless_query(cluster: Cluster, coordinator_index: int) -> str | None:
    with cluster.connect(coordinator_index, options="-c statement_timeout=120s") as connection:
        try:
            connection.execute(ENDLESS_QUERY)
        except psycopg.Error as error:
            return error.diag.message_primary
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        (directory / "items").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT)}), directory / "items" / "part.parquet")
        with Cluster(directory, "--coordinators", "2", "--workers", "1", "--memory", "512MB") as cluster, ThreadPoolExecutor() as pool:
            checks: list[tuple[str, object, object]] = [("postgres_fdw", (ROW_COUNT, [(6,)]), query_foreign_table(cluster))]
            with cluster.connect(options="-c sluice.partition_count=2") as connection:
                [(plan,)] = connection.execute("EXPLAIN (ANALYZE, FORMAT JSON) SELECT sum(id) FROM items").fetchall()
            checks.append(("json_plan", [("items", ROW_COUNT)], list_scans(plan[0]["Plan"])))
            errors = [pool.submit(run_endless_query, cluster, index) for index in range(2)]
            wait_until(lambda: cluster.run_query(f"SELECT count(*) {MARKED_BACKENDS}") == [(2,)], 60)
            checks.append(("outcomes", [(True,)] * 2, cluster.run_query(f"SELECT pg_cancel_backend(pid) {MARKED_BACKENDS}")))
            checks.append(("errors", ["canceling statement due to user request"] * 2, [error.result() for error in errors]))
    return [f"{name}: expected={expected} actual={actual}" for name, expected, actual in checks if actual != expected]


run_check(find_violations)
