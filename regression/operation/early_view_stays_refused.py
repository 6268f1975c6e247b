"""A view that arrives before its table takes effect once the table exists, also beside an old view of an unreadable table.

CONTROL=1 creates the table before the view.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

STATUS_SQL = "SELECT error_message FROM system.configuration WHERE part = 'views'"


def read_value(cluster: Cluster, sql: str) -> object:
    try:
        return cluster.run_query(sql)[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        def write_table(name: str) -> None:
            (root / name).mkdir()
            pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), root / name / "a.parquet")
            (root / name).rename(root / "data" / name)

        (metadata := root / "data/damaged/metadata").mkdir(parents=True)
        (metadata / "v1.metadata.json").write_text("{")
        (metadata / "version-hint.text").write_text("1")
        write_table("events")
        (views := root / "config/views").mkdir(parents=True)
        (views / "old.sql").write_text("SELECT tenant_id, amount FROM damaged")
        with Cluster(root / "data", "--workers", "0", "--memory", "256MB", "--shared-config", str(root / "config")) as cluster:
            if IS_CONTROL:
                write_table("orders")
                assert wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM orders") == 30, 20)
            (root / "fresh.sql").write_text("SELECT tenant_id, amount FROM orders")
            (root / "fresh.sql").rename(views / "fresh.sql")
            if not IS_CONTROL:
                assert wait_until(lambda: read_value(cluster, STATUS_SQL), 20), "the view was not refused"
                write_table("orders")
                assert wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM orders") == 30, 20)
            if wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM fresh") == 30, 20):
                return []
            violations = [f"the view stays refused: {read_value(cluster, STATUS_SQL)}"]
            try:
                cluster.run_command("restart", "--node", cluster.list_nodes()[0]["node_id"])
            except (RuntimeError, KeyError) as error:
                violations.append(repr(error))
            return violations


run_check(find_violations)
