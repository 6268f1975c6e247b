"""Times a table's way into a pandas frame, over TLS. Arguments: security directory, PostgreSQL port, HTTP port, table."""

import io
import sys
import time
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc
import pandas as pd
import psycopg
import pyarrow as pa
import requests

pd.options.future.infer_string = True  # The default of pandas 3.
SECRETS, PG_PORT, HTTP_PORT, QUERY = Path(sys.argv[1]), sys.argv[2], sys.argv[3], f"SELECT * FROM {sys.argv[4]}"
PASSWORD = (SECRETS / "sluice.password").read_text().strip()
URI = f"postgresql://sluice:{PASSWORD}@localhost:{PG_PORT}/sluice?sslmode=verify-full&sslrootcert={SECRETS}/ca.crt"


def post_query(format_name: str) -> requests.Response:
    return requests.post(f"https://localhost:{HTTP_PORT}/v1/query", json={"sql": QUERY, "format": format_name},
                         auth=("sluice", PASSWORD), verify=str(SECRETS / "ca.crt"), stream=True, timeout=600)


def read_arrow_by_http() -> pd.DataFrame:
    return pa.ipc.open_stream(post_query("arrow").raw.read()).read_pandas()


def read_parquet_by_http() -> pd.DataFrame:
    return pd.read_parquet(io.BytesIO(post_query("parquet").raw.read()))


def read_arrow_by_copy() -> pd.DataFrame:
    with psycopg.connect(URI) as connection, connection.cursor().copy(f"COPY ({QUERY}) TO STDOUT (FORMAT arrow)") as copy:
        return pa.ipc.open_stream(b"".join(copy)).read_pandas()


def read_rows_by_adbc() -> pd.DataFrame:
    with adbc.connect(URI) as connection, connection.cursor() as cursor:
        cursor.execute(QUERY)
        return cursor.fetch_df()


def read_rows_by_psycopg() -> pd.DataFrame:
    with psycopg.connect(URI) as connection:
        return pd.read_sql(QUERY, connection)


READERS = [read_arrow_by_http, read_arrow_by_copy, read_parquet_by_http, read_rows_by_adbc, read_rows_by_psycopg]
seconds: dict[str, list[float]] = {reader.__name__: [] for reader in READERS}
summaries = set()
for _ in range(4):
    for reader in READERS:
        start = time.perf_counter()
        frame = reader()
        seconds[reader.__name__].append(round(time.perf_counter() - start, 2))
        summaries.add((frame.shape, int(frame.select_dtypes("integer").sum().sum())))
assert len(summaries) == 1, summaries
print(summaries, *seconds.items(), sep="\n")
