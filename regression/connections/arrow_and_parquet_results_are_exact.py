"""On a TLS cluster, Arrow and Parquet results hold every type exactly, and a failed one is never readable."""

import datetime as dt
import decimal
import io
import subprocess
import uuid
from collections.abc import Callable
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from harness import SLUICE, Cluster, create_temp_directory, run_check

ROW_COUNT = 60_000  # Several row groups, whose dictionaries overflow.
EPOCH = dt.datetime(2026, 1, 1)  # noqa: DTZ001
# By name: the SQL expression of column n, its Arrow type and its Python value.
COLUMNS: dict[str, tuple[str, pa.DataType, Callable[[int], object]]] = {
    "flag": ("n % 3 = 0", pa.bool_(), lambda n: n % 3 == 0),
    "small": ("(n % 1000 - 500)::int2", pa.int16(), lambda n: n % 1000 - 500),
    "medium": ("(-n)::int4", pa.int32(), lambda n: -n),
    "large": ("n * -10000000000", pa.int64(), lambda n: n * -10**10),
    "single": ("(n / 4.0)::real", pa.float32(), lambda n: n / 4),
    "double": ("n / 7::float8", pa.float64(), lambda n: n / 7),
    "narrow": ("(n * -0.01)::numeric(9,2)", pa.decimal128(9, 2), lambda n: decimal.Decimal(-n) / 100),
    "wide": ("(n * -1e20)::numeric(38,3)", pa.decimal128(38, 3), lambda n: decimal.Decimal(-n * 10**20)),
    "unbounded": ("trim_scale(n::numeric + 0.5)", pa.string(), lambda n: f"{n}.5"),
    "day": ("date '2026-01-01' - n::int", pa.date32(), lambda n: EPOCH.date() - dt.timedelta(n)),
    "clock": ("time '00:00' + n * interval '1 ms'", pa.time64("us"), lambda n: (EPOCH + dt.timedelta(milliseconds=n)).time()),
    "local": ("timestamp '2026-01-01' + n * interval '1 us'", pa.timestamp("us"), lambda n: EPOCH + dt.timedelta(microseconds=n)),
    "instant": ("timestamptz '2026-01-01 00:00Z' - n * interval '1 s'", pa.timestamp("us", "UTC"),
                lambda n: EPOCH.replace(tzinfo=dt.UTC) - dt.timedelta(seconds=n)),
    "id": ("('ff' || lpad(to_hex(n), 30, '0'))::uuid", pa.uuid(), lambda n: uuid.UUID(int=255 << 120 | n)),
    "label": ("repeat('é', (n % 4)::int)", pa.string(), lambda n: "é" * (n % 4)),
    "padded": ("(n % 10)::char(3)", pa.string(), lambda n: f"{n % 10}  "),
    "blob": ("decode('00ff', 'hex') || n::text::bytea", pa.binary(), lambda n: b"\0\xff%d" % n),
    "document": ("jsonb_build_object('n', n)", pa.string(), lambda n: f'{{"n": {n}}}'),
    "numbers": ("(ARRAY[n, NULL, 2])[1:(n % 4)::int]", pa.list_(pa.int64()), lambda n: [n, None, 2][:n % 4]),
    "matrix": ("ARRAY[ARRAY[n::text, NULL], ARRAY['', 'b']]", pa.list_(pa.list_(pa.string())), lambda n: [[str(n), None], ["", "b"]]),
}
SELECT_LIST = ", ".join(f"CASE WHEN n % 11 > 0 THEN {sql} END AS {name}" for name, (sql, _, _) in COLUMNS.items())
TYPES_QUERY = f"SELECT {SELECT_LIST} FROM events ORDER BY n"
LATE_FAILURE_QUERY = "SELECT n, 1 / (n - 3000000) AS quotient FROM generate_series(1, 3000000) n"
READERS: dict[str, Callable[[bytes], pa.Table]] = {
    "arrow": lambda content: pa.ipc.open_stream(content).read_all(),
    "arrow_file": lambda content: pa.ipc.open_file(content).read_all(),
    "parquet": lambda content: pq.read_table(io.BytesIO(content)),
}


def is_readable(format_name: str, content: bytes) -> bool:
    try:
        READERS[format_name](content)
    except (pa.ArrowException, OSError):
        return False
    return True


def compare_values(table: pa.Table, origin: str) -> list[str]:
    return [f"{origin}: column={name} differs" for name, (_, _, compute_value) in COLUMNS.items()
            if table[name].to_pylist() != [compute_value(n) if n % 11 else None for n in range(ROW_COUNT)]]


class Clients:
    """Fetches a result by each interface. Each method returns what has arrived, and the error."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory, self.secrets = cluster, directory, directory / "secrets"
        self.password = (self.secrets / "sluice.password").read_text().strip()

    def fetch_by_http(self, sql: str, format_name: str) -> tuple[bytes, str]:
        content = io.BytesIO()
        with requests.post(f"https://localhost:{self.cluster.http_port}/v1/query", json={"sql": sql, "format": format_name},
                           auth=("sluice", self.password), verify=str(self.secrets / "ca.crt"), stream=True, timeout=120) as response:
            if not response.ok:
                return b"", response.json()["message"]
            try:
                content.writelines(response.iter_content(None))
            except requests.RequestException as error:
                return content.getvalue(), str(error)
        return content.getvalue(), ""

    def fetch_by_copy(self, sql: str, format_name: str) -> tuple[bytes, str]:
        content = io.BytesIO()
        try:
            with (self.cluster.connect(host="localhost", password=self.password, sslmode="verify-full",
                                       sslrootcert=str(self.secrets / "ca.crt")) as connection,
                  connection.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT {format_name})") as copy):
                content.writelines(copy)
        except psycopg.Error as error:
            return content.getvalue(), str(error)
        return content.getvalue(), ""

    def fetch_by_command(self, sql: str, format_name: str) -> tuple[bytes, str]:
        output = self.directory / "result"
        output.write_bytes(b"")
        result = subprocess.run([SLUICE, "query", "--http-port", str(self.cluster.http_port), "--security-directory", str(self.secrets),
                                 "--format", format_name, "--output", str(output), sql], capture_output=True, text=True, check=False)
        return output.read_bytes(), result.stderr if result.returncode else ""


def check_types(clients: Clients, format_name: str) -> list[str]:
    content, error = clients.fetch_by_http(TYPES_QUERY, format_name)
    if error:
        return [error]
    table = READERS[format_name](content)
    table.validate(full=True)
    violations = compare_values(table, "pyarrow")
    violations += [f"column={name} has type={table[name].type}" for name, (_, expected, _) in COLUMNS.items()
                   if table[name].type != expected and table[name].type != pa.json_()]
    file = clients.directory / "result.parquet"
    file.write_bytes(content)
    with duckdb.connect(config={"arrow_lossless_conversion": True, "autoinstall_known_extensions": False}) as database:
        relation = database.read_parquet(str(file)) if format_name == "parquet" else database.from_arrow(table)
        violations += compare_values(relation.to_arrow_table(), "DuckDB")
    violations += [f"{fetch.__name__} returns other bytes" for fetch in (clients.fetch_by_copy, clients.fetch_by_command)
                   if fetch(TYPES_QUERY, format_name) != (content, "")]
    empty = READERS[format_name](clients.fetch_by_http(TYPES_QUERY + " LIMIT 0", format_name)[0])
    if empty.num_rows or empty.schema.types != table.schema.types:
        violations.append(f"an empty result has row_count={empty.num_rows} schema={empty.schema}")
    interval = READERS[format_name](clients.fetch_by_http("SELECT interval '-1 mon 2 days 3 us' AS span", format_name)[0])["span"][0]
    if interval.as_py() != ("-1 mons +2 days 00:00:00.000003" if format_name == "parquet" else (-1, 2, 3000)):
        violations.append(f"interval={interval}")
    return violations


def check_failures(clients: Clients, format_name: str) -> list[str]:
    violations = []
    for fetch, sql, message in [(clients.fetch_by_http, LATE_FAILURE_QUERY, "ended prematurely"),
                                (clients.fetch_by_copy, LATE_FAILURE_QUERY, "division by zero"),
                                (clients.fetch_by_command, LATE_FAILURE_QUERY, "division by zero"),
                                (clients.fetch_by_http, "SELECT missing", "does not exist"),
                                (clients.fetch_by_copy, "SELECT time '24:00'", "cast the column to text")]:
        content, error = fetch(sql, format_name)
        if message not in error or is_readable(format_name, content):
            violations.append(f"{fetch.__name__}: {sql}: error={error!r} byte_count={len(content)}")
    return violations


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        (directory / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"n": range(ROW_COUNT)}), directory / "data/events/part.parquet")
        subprocess.run([SLUICE, "security", "init", "--security-directory", str(directory / "secrets")], check=True)
        with Cluster(directory / "data", "--security-directory", str(directory / "secrets"), "--memory", "512MB") as cluster:
            clients = Clients(cluster, directory)
            return [f"{format_name}: {violation}" for format_name in READERS
                    for violation in check_types(clients, format_name) + check_failures(clients, format_name)]


run_check(find_violations)
