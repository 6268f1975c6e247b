"""During one schema's outage, catalog functions give the right answer or 72000 (docs/tables.md, Changing files).

S3, which has only `sales`, answers 500 for longer than --refresh-interval + --max-staleness. Meanwhile `sales.refunds` is created.
A statement fails if its result depends on the tables that `sales` may have gained, and otherwise keeps its result.
The view `sales.revenue`, which reads `public.events`, stays in the catalogs. CONTROL=1 has no outage.
"""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)
OUTAGE_SECONDS = 12
# The search path, the statement, its result without an outage, and whether it fails during the outage.
CASES = [("sales,public", "SELECT to_regclass('events') IS NOT NULL", True, True),
         ("sales,public", "SELECT count(name::regclass) FROM (VALUES ('events'), ('orders')) AS names(name)", 2, True),
         ("sales,public", "SELECT count(*) FROM pg_class WHERE relname = 'events' AND pg_table_is_visible(oid)", 1, True),
         ("public", "SELECT to_regclass('sales.refunds') IS NOT NULL", True, True),
         ("public", "SELECT count(to_regclass(name)) FROM (VALUES ('events'), ('sales.refunds')) AS names(name)", 2, True),
         ("sales,public", "SELECT count(*) FROM information_schema.views WHERE table_name = 'revenue'", 1, False),
         ("sales,public", "SELECT to_regclass('orders') IS NOT NULL AND to_regclass('public.events') IS NOT NULL", True, False),
         ("sales,public", "SELECT to_regclass('public.missing') IS NULL AND to_regclass('123') IS NOT NULL", True, False),
         ("public,sales", "SELECT count(*) FROM pg_class WHERE relname IN ('events', 'orders') AND pg_table_is_visible(oid)", 2, False)]


def fetch_result(cluster: Cluster, search_path: str, sql: str) -> object:
    """Returns the first value of the result, or the SQLSTATE of the error."""
    try:
        with cluster.connect(options=f"-c search_path={search_path}") as connection:
            return connection.execute(sql).fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    put_parquet_object("sales/orders/1.parquet", {"amount": [9]})
    with create_temp_directory() as root, create_temp_directory() as views_directory, S3Server() as server:
        (root / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), root / "events/1.parquet")
        (views_directory / "sales.revenue.sql").write_text("SELECT amount FROM events")
        with Cluster(root, *OPTIONS, "--views", str(views_directory), env=NODE_CREDENTIALS) as cluster:
            if not IS_CONTROL:
                server.intercept_request = lambda _: build_s3_error(500, "InternalError")
            put_parquet_object("sales/refunds/1.parquet", {"amount": [1]})
            time.sleep(OUTAGE_SECONDS)
            return [f"{search_path=} {sql}: {expected=} {actual=}" for search_path, sql, result, fails in CASES
                    if (actual := fetch_result(cluster, search_path, sql)) != (expected := "72000" if fails and not IS_CONTROL else result)]


run_check(find_violations)
