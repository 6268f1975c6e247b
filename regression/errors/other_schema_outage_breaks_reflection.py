"""An outage of a schema outside the search path does not break the introspection of other tables with parameters.

CONTROL=1 has no outage.
"""

import asyncio
import time

import asyncpg
import pyarrow as pa
import pyarrow.parquet as pq
import sqlalchemy
from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, S3Server, build_s3_error, put_parquet_object
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

OPTIONS = ("--schemas", "sales=s3://bucket/sales", "--workers", "0", "--refresh-interval", "1s", "--max-staleness", "3s", *S3_OPTIONS)
OUTAGE_SECONDS = 12
STATEMENTS = ["SELECT count(*) = 1 FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0",
              "SELECT to_regclass($1) IS NOT NULL", "SELECT has_table_privilege($1::text, 'SELECT')"]


async def check_parameters(port: int) -> list[str]:
    violations = []
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="sluice", database="sluice")
    for sql in STATEMENTS:
        try:
            actual = await connection.fetchval(sql, "public.events")
        except asyncpg.PostgresError as error:
            actual = error.sqlstate
        if actual is not True:
            violations.append(f"asyncpg: {sql}: expected=True {actual=}")
    await connection.close()
    return violations


def check_reflection(port: int) -> list[str]:
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://sluice@127.0.0.1:{port}/sluice")
    try:
        actual = sqlalchemy.Table("events", sqlalchemy.MetaData(), schema="public", autoload_with=engine).columns.keys()
    except sqlalchemy.exc.DBAPIError as error:
        actual = error.orig.sqlstate
    finally:
        engine.dispose()
    return [] if actual == ["amount"] else [f"sqlalchemy: expected=['amount'] {actual=}"]


def find_violations() -> list[str]:
    put_parquet_object("sales/orders/1.parquet", {"amount": [9]})
    with create_temp_directory() as root, S3Server() as server:
        (root / "events").mkdir()
        pq.write_table(pa.table({"amount": [5]}), root / "events/1.parquet")
        with Cluster(root, *OPTIONS, env=NODE_CREDENTIALS) as cluster:
            if not IS_CONTROL:
                server.intercept_request = lambda _: build_s3_error(500, "InternalError")
            time.sleep(OUTAGE_SECONDS)
            return check_reflection(cluster.pg_port) + asyncio.run(check_parameters(cluster.pg_port))


run_check(find_violations)
