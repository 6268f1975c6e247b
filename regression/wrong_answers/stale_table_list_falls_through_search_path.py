"""An outdated list of tables gives an error, not another table's rows (docs/tables.md, Changing files).

`public` and `sales` both get a table `events`, and the session has `search_path = sales, public`. That of `sales` is created
  listing  while S3 answers the listings of `sales` with status 500, or
  refresh  while the listing works, but S3 answers the new table's own requests only after 4 s each.
The queries run when the change is older than --refresh-interval + --max-staleness + 2 s.
They must return the value of sales.events or the retryable 72000. CONTROL=1 has no fault.
"""

import time
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OBJECTS, S3_OPTIONS, Request, Response, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)
DELAY_SECONDS = {"listing": 15, "refresh": 9}


def fetch_amount(cluster: Cluster, table: str) -> object:
    """Returns the amount, or the SQLSTATE of the error."""
    try:
        with cluster.connect(options="-c search_path=sales,public") as connection:
            return connection.execute(f"SELECT amount FROM {table}").fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def delay_table_request(request: Request) -> Response | None:
    if "sales/events/" in request.path + request.parameters.get("prefix", ""):
        time.sleep(4)
    return None


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as root, S3Server() as server:
        (root / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), root / "events/1.parquet")
        with Cluster(root, *OPTIONS, env=NODE_CREDENTIALS) as cluster:
            for fault, interceptor in {"listing": lambda _: build_s3_error(500, "InternalError"), "refresh": delay_table_request}.items():
                if not wait_until(lambda: fetch_amount(cluster, "events") == 5, 60):
                    raise RuntimeError("events does not resolve to public.events within 60 s")
                if not IS_CONTROL:
                    server.intercept_request = interceptor
                put_parquet_object("sales/events/1.parquet", {"amount": [9]})
                time.sleep(DELAY_SECONDS[fault])
                with urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/metrics", timeout=30) as response:
                    metrics = [line for line in response.read().decode().splitlines() if line.startswith("sluice_table_has_error")]
                violations += [f"{fault=} {table=}: expected=9 or 72000, {actual=}, {metrics=}" for table in ("events", "sales.events")
                               if (actual := fetch_amount(cluster, table)) not in (9, "72000")]
                server.intercept_request = lambda _: None
                if not wait_until(lambda: fetch_amount(cluster, "events") == 9, 60):
                    raise RuntimeError("events does not resolve to sales.events within 60 s")
                S3_OBJECTS.clear()
    return violations


run_check(find_violations)
