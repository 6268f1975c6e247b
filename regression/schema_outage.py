"""Catalog queries during an outage of the schema `sales`, which gains the table `refunds` meanwhile. CONTROL=1 has no outage."""

import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)
OUTAGE_SECONDS = 12


def fetch_result(cluster: Cluster, search_path: str, sql: str) -> object:
    """Returns the first value of the result, or the SQLSTATE of the error."""
    try:
        with cluster.connect(options=f"-c search_path={search_path}") as connection:
            return connection.execute(sql).fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def check_cases(cases: list[tuple[str, str, object, bool]]) -> list[str]:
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
            return [f"{search_path=} {sql}: {expected=} {actual=}" for search_path, sql, result, fails in cases
                    if (actual := fetch_result(cluster, search_path, sql)) != (expected := "72000" if fails and not IS_CONTROL else result)]
