"""A coordinator starts while the catalog of one schema is down and the S3 server of another does not answer.

Names in those schemas fail with 72000 until they are served, and never reach a table of a later schema.
A catalog that rejects the credentials still prevents the start. CONTROL=1 makes both locations available.
"""

import contextlib
import threading
import time
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, Request, S3Server, build_json_response, create_iceberg_table, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

CRM_OPTION = f"crm={CATALOG_URL}?namespace=db"
AMOUNTS = {"crm": 7, "sales": 9}


def fetch_value(cluster: Cluster, sql: str, search_path: str = "public") -> object:
    """Returns the first value, or the SQLSTATE of the error."""
    try:
        with cluster.connect(options=f"-c search_path={search_path}") as connection:
            return connection.execute(sql).fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def check_outage(cluster: Cluster, schema: str) -> list[str]:
    cases = [(f"SELECT amount FROM {schema}.events", "public", "72000"),
             ("SELECT amount FROM events", f"{schema},public", "72000"),
             (f"SELECT * FROM {schema}.total", "public", "72000"),
             (f"SELECT '{schema}.events'::regclass", "public", "72000"),
             ("SELECT 'events'::regclass", f"{schema},public", "72000"),
             ("SELECT amount FROM events", f"public,{schema}", 5),
             ("SELECT count(*) FROM pg_class WHERE relname = 'events'", f"{schema},public", 1)]
    violations = [f"{sql} with {search_path=}: {expected=} {actual=}" for sql, search_path, expected in cases
                  if (actual := fetch_value(cluster, sql, search_path)) != expected]
    with urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/metrics", timeout=30) as response:
        if f'sluice_table_has_error{{table="{schema}.*"}} 1' not in response.read().decode():
            violations.append(f"the metrics have no error for {schema=}")
    return violations


def check_recovery(cluster: Cluster) -> list[str]:
    results = {schema: set() for schema in AMOUNTS}

    def are_all_served() -> bool:
        for schema, values in results.items():
            values.add(fetch_value(cluster, "SELECT amount FROM events", f"{schema},public"))
        return all(AMOUNTS[schema] in values for schema, values in results.items())

    wait_until(are_all_served, 60)
    return [f"{schema=}: expected={AMOUNTS[schema]} or 72000 before it, actual={values}" for schema, values in results.items()
            if values - {"72000"} != {AMOUNTS[schema]}]


def find_violations() -> list[str]:
    tables = {"events": create_iceberg_table(pa.table({"amount": [AMOUNTS["crm"]]}))}
    put_parquet_object("sales/events/1.parquet", {"amount": [AMOUNTS["sales"]]})
    s3_recovery = threading.Event()

    def delay_request(request: Request) -> None:
        s3_recovery.wait()
        if "delimiter" not in request.parameters:
            time.sleep(0.2)  # Queries arrive between the listing of the tables and their first refresh.

    with create_temp_directory() as root, S3Server() as server, contextlib.ExitStack() as stack:
        (root / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"amount": [5]}), root / "data/events/1.parquet")
        (root / "views").mkdir()
        for schema in AMOUNTS:
            (root / f"views/{schema}.total.sql").write_text("SELECT sum(amount) FROM events")
        server.intercept_request = delay_request
        stack.callback(s3_recovery.set)
        if IS_CONTROL:
            s3_recovery.set()
            catalog = stack.enter_context(CatalogServer(tables))
        options = ("--workers", "0", "--refresh-interval", "500ms", "--views", str(root / "views"), *S3_OPTIONS)
        try:
            with Cluster(root / "data", "--schemas", f"{CRM_OPTION},sales=s3://bucket/sales", *options, env=NODE_CREDENTIALS) as cluster:
                violations = []
                if not IS_CONTROL:
                    violations += check_outage(cluster, "crm") + check_outage(cluster, "sales")
                    catalog = stack.enter_context(CatalogServer(tables))
                    s3_recovery.set()
                violations += check_recovery(cluster)
                violations += [f"{schema}.total: {expected=} {actual=}" for schema, expected in AMOUNTS.items()
                               if (actual := fetch_value(cluster, f"SELECT * FROM {schema}.total")) != expected]
        except RuntimeError as error:
            return [f"the cluster did not start: {error}"]
        catalog.intercept_request = lambda _: build_json_response(401, {"error": {"message": "wrong token", "type": "Unauthorized", "code": 401}})
        try:
            with Cluster(root / "data", "--schemas", CRM_OPTION, *options, env=NODE_CREDENTIALS):
                violations.append("the cluster started although the catalog rejects its credentials")
        except RuntimeError as error:
            if "wrong token" not in str(error):
                raise
        return violations


run_check(find_violations)
