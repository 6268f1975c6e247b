"""While a table's columns cannot be read, a tenant-bound user gets an error, and not the next schema's table of that name.

S3 answers 500 for the file of `sales.orders` while the coordinator starts. CONTROL=1 lets S3 answer.
"""

import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, Request, Response, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

SALES_AMOUNT, PUBLIC_AMOUNT = 20, 2


def fail_object_reads(request: Request) -> Response | None:
    return None if IS_CONTROL or "list-type" in request.parameters else build_s3_error(500, "InternalError")


def fetch_total(connection: psycopg.Connection) -> object:
    """Returns the sum of the amounts, or the SQLSTATE of the error."""
    try:
        return connection.execute("SELECT sum(amount) FROM orders").fetchall()[0][0]
    except psycopg.Error as error:
        return error.sqlstate


def find_violations() -> list[str]:
    put_parquet_object("sales/orders/part.parquet", {"tenant_id": [1, 2], "amount": [10, SALES_AMOUNT]})
    with create_temp_directory() as root, S3Server() as server:
        (root / "public/orders").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [1, PUBLIC_AMOUNT]}), root / "public/orders/part.parquet")
        security = ["--security-directory", str(root / "secrets")]
        subprocess.run([SLUICE, "security", "init", *security], check=True, capture_output=True)
        password = subprocess.run([SLUICE, "security", "set-user", "bound", "--tenant", "2", *security],
                                  check=True, capture_output=True, text=True, stdin=subprocess.DEVNULL).stdout.split()[-1]
        server.intercept_request = fail_object_reads
        with (Cluster(root / "public", "--workers", "0", "--schemas", "sales=s3://bucket/sales", "--refresh-interval", "500ms",
                      *S3_OPTIONS, *security, env=NODE_CREDENTIALS) as cluster,
              cluster.connect(user="bound", password=password, options="-c search_path=sales,public") as bound_connection,
              cluster.connect(password=(root / "secrets/sluice.password").read_text().strip(),
                              options="-c search_path=sales,public -c sluice.tenant=2") as service_connection):
            bound_total, service_total = fetch_total(bound_connection), fetch_total(service_connection)
            server.intercept_request = lambda _: None
            if not wait_until(lambda: fetch_total(bound_connection) == SALES_AMOUNT, 30):
                raise RuntimeError(f"total={fetch_total(bound_connection)} after S3 has recovered")
    if bound_total == PUBLIC_AMOUNT:
        return [f"bound user: expected={SALES_AMOUNT} or an error, actual={bound_total}; service user: actual={service_total}"]
    return []


run_check(find_violations)
