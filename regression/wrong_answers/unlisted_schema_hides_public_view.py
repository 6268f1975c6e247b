"""A view with a computed `regclass` stays in the catalogs while another schema has not been listed since the start.

CONTROL=1 has no outage.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", *S3_OPTIONS)
VIEW_SQL = "SELECT tablename, obj_description(format('%I.%I', schemaname, tablename)::regclass, 'pg_class') AS comment FROM pg_tables WHERE schemaname = 'public'"
STATEMENTS = ["SELECT count(*) = 1 FROM information_schema.views WHERE table_name = 'table_comments'",
              "SELECT to_regclass('public.table_comments') IS NOT NULL", "SELECT 'public.table_comments'::regclass IS NOT NULL"]


def find_violations() -> list[str]:
    put_parquet_object("sales/orders/1.parquet", {"amount": [9]})
    with create_temp_directory() as root, create_temp_directory() as views_directory, S3Server() as server:
        (root / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), root / "events/1.parquet")
        (views_directory / "table_comments.sql").write_text(VIEW_SQL)
        if not IS_CONTROL:
            server.intercept_request = lambda _: build_s3_error(500, "InternalError")
        with Cluster(root, *OPTIONS, "--views", str(views_directory), env=NODE_CREDENTIALS) as cluster:
            return [f"{sql}: expected=True {actual=}" for sql in STATEMENTS
                    if (actual := fetch_value(cluster, sql)) is not True and (IS_CONTROL or not str(actual).startswith("72000"))]


run_check(find_violations)
