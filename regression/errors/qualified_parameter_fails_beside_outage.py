"""A parameter that names a table with its healthy schema resolves during the outage of an earlier schema of the search path.

CONTROL=1 has no outage.
"""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import sqlalchemy
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", "--memory", "256MB", "--refresh-interval", "500ms", "--max-staleness", "2s", *S3_OPTIONS)


def find_violations() -> list[str]:
    violations = []
    put_parquet_object("sales/orders/1.parquet", {"amount": [9]})
    with create_temp_directory() as root, S3Server() as server:
        (root / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), root / "events/1.parquet")
        with Cluster(root, *OPTIONS, env=NODE_CREDENTIALS) as cluster:
            if not IS_CONTROL:
                server.intercept_request = lambda _: build_s3_error(500, "InternalError")
            time.sleep(8)
            with cluster.connect(options="-c search_path=sales,public") as connection:
                assert connection.execute("SELECT to_regclass('public.events') IS NOT NULL").fetchall() == [(True,)]
                try:
                    connection.execute("SELECT to_regclass(%s)", ["public.events"])
                except psycopg.Error as error:
                    violations.append(f"to_regclass($1): expected=events actual={error.sqlstate}")
            engine = sqlalchemy.create_engine(f"postgresql+psycopg://sluice@127.0.0.1:{cluster.pg_port}/sluice",
                                              connect_args={"options": "-c search_path=sales,public"})
            try:
                sqlalchemy.Table("events", sqlalchemy.MetaData(), schema="public", autoload_with=engine)
            except sqlalchemy.exc.DBAPIError as error:
                violations.append(f"sqlalchemy: expected=['amount'] actual={error.orig.sqlstate}")
            finally:
                engine.dispose()
    return violations


run_check(find_violations)
