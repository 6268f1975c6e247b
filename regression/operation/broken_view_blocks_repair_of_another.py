"""A change that points a view away from an unreadable table is accepted, although another view was and stays unreadable.

CONTROL=1 keeps the table of that other view.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until


def read_value(cluster: Cluster, sql: str) -> object:
    try:
        return cluster.run_query(sql)[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        for name in ("events", "dropped") if IS_CONTROL else ("events",):
            (root / "data" / name).mkdir(parents=True)
            pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), root / "data" / name / "a.parquet")
        (metadata := root / "data/damaged/metadata").mkdir(parents=True)
        (metadata / "v1.metadata.json").write_text("{")
        (metadata / "version-hint.text").write_text("1")
        (views := root / "config/views").mkdir(parents=True)
        (views / "base.sql").write_text("SELECT tenant_id, amount FROM damaged")
        (views / "report.sql").write_text("SELECT count(*) FROM base JOIN dropped USING (tenant_id)")
        with Cluster(root / "data", "--workers", "0", "--memory", "256MB", "--shared-config", str(root / "config")) as cluster:
            assert read_value(cluster, "SELECT * FROM report") == "58030"
            (root / "base.sql").write_text("SELECT tenant_id, amount FROM events")
            (root / "base.sql").rename(views / "base.sql")
            if wait_until(lambda: read_value(cluster, "SELECT sum(amount) FROM base") == 30, 10):
                return []
            return ["the repair was refused: " + read_value(cluster, "SELECT error_message FROM system.configuration WHERE part = 'views'")]


run_check(find_violations)
