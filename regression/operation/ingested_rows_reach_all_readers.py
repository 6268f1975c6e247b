"""Rows of each type and format that one coordinator takes are the same for the other coordinator and for PyIceberg.

That holds in a directory, on S3 and in a catalog, where PyIceberg also appends. CONTROL=1 sends only JSON.
"""

import datetime
import decimal
import gzip
import io
import json
import uuid

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until
from ingestion import LOCATION_KINDS, DataLocation, open_location, post_rows

COLUMNS = ("tenant_id int not null, event_time timestamptz, id bigint, name text, is_error boolean, ratio real, score double precision, "
           "price numeric(9, 2), total numeric(18, 3), balance numeric(30, 4), day date, clock time, local_time timestamp, "
           "token uuid, payload bytea, properties jsonb, tags text[]")
ROWS = [
    {"tenant_id": 2, "event_time": datetime.datetime(2026, 1, 2, 3, 4, 5, 678901, datetime.UTC), "id": -2**63, "name": 'a,"é"\n😀\\',
     "is_error": True, "ratio": 0.5, "score": -1e-300, "price": decimal.Decimal("-1234567.89"), "total": decimal.Decimal("0.001"),
     "balance": decimal.Decimal("-12345678901234567890123456.7890"), "day": datetime.date(1969, 12, 31),
     "clock": datetime.time(23, 59, 59, 1), "local_time": datetime.datetime(2026, 5, 6, 7, 8, 9), "token": uuid.UUID(int=2**127 + 5),
     "payload": b"\0\xff", "properties": {"plan": "pro", "seats": [1, 2.5]}, "tags": ["x", None, "y,z"]},
    {"tenant_id": 1, "name": "", "tags": []},
]
NAMES = list(ROWS[0])
TEXT_NAMES = ("token", "payload", "properties", "tags")


def format_value(name: str, value: object) -> object:
    """Returns PostgreSQL's text of a value whose type CSV lacks."""
    if value is None:
        return None
    if name == "tags":
        return "{" + ",".join("NULL" if tag is None else f'"{tag}"' for tag in value) + "}"
    return {"token": str, "payload": lambda data: "\\x" + data.hex(), "properties": json.dumps}[name](value)


def build_table(text_names: tuple[str, ...]) -> pa.Table:
    return pa.table({name: [format_value(name, row.get(name)) if name in text_names else row.get(name) for row in ROWS] for name in NAMES})


def build_bodies() -> list[tuple[bytes, dict[str, str]]]:
    lines = "".join(json.dumps(row, default=lambda value: "\\x" + value.hex() if isinstance(value, bytes) else str(value)) + "\n"
                    for row in ROWS).encode()
    if IS_CONTROL:
        return [(lines, {})]
    typed = build_table(("token", "properties"))
    coded = typed.set_column(3, "name", typed["name"].dictionary_encode()).set_column(0, "tenant_id", typed["tenant_id"].cast(pa.uint8()))
    csv, stream, file, parquet = (io.BytesIO() for _ in range(4))
    pyarrow.csv.write_csv(build_table(TEXT_NAMES), csv)
    viewed = typed.set_column(15, "properties", typed["properties"].cast(pa.string_view()))
    for open_writer, output, rows, codec in ((pa.ipc.new_stream, stream, coded, "zstd"), (pa.ipc.new_file, file, viewed, "lz4")):
        with open_writer(output, rows.schema, options=pa.ipc.IpcWriteOptions(compression=codec)) as writer:
            writer.write_table(rows, max_chunksize=1)
    pq.write_table(typed, parquet)
    return [(lines, {}), (gzip.compress(lines), {"Content_Encoding": "gzip"}), (csv.getvalue(), {"Content_Type": "text/csv"}),
            (stream.getvalue(), {"Content_Type": "application/vnd.apache.arrow.stream"}),
            (file.getvalue(), {"Content_Type": "application/vnd.apache.arrow.file"}),
            (parquet.getvalue(), {"Content_Type": "application/vnd.apache.parquet"})]


def send_rows(cluster: Cluster, violations: list[str]) -> int:
    """Returns how often the rows were committed."""
    bodies = build_bodies()
    for index, (body, headers) in enumerate(bodies):
        for coordinator_index, is_duplicate in ((0, False), (1, True)):
            reply = post_rows(cluster, "events", body, coordinator_index, Idempotency_Key=str(index), **headers)
            if reply.text != json.dumps({"row_count": 2, "duplicate": is_duplicate}, separators=(",", ":")) + "\n":
                violations.append(f"{headers} to coordinator_index={coordinator_index}: {reply.status_code} {reply.text}")
        if headers and headers.get("Content_Type") != "text/csv":
            for damaged in (body[:-8], body + body[:5]):
                if (reply := post_rows(cluster, "events", damaged, **headers)).status_code != 400:
                    violations.append(f"{headers} with a damaged end: {reply.status_code} {reply.text}")
    with cluster.connect() as connection, connection.cursor().copy("COPY events FROM STDIN") as copy:
        for row in ROWS:
            copy.write_row([json.dumps(row[name]) if name == "properties" and name in row else row.get(name) for name in NAMES])
    return len(bodies) + 1


def read_with_pyiceberg(location: DataLocation) -> list[tuple]:
    rows = location.load_table("events").scan().to_arrow().sort_by("tenant_id").to_pylist()
    return [tuple(json.loads(row[name]) if name == "properties" and row[name] else row[name] for name in NAMES) for row in rows]


def check_location(location: DataLocation) -> list[str]:
    violations: list[str] = []
    with location.create_cluster("--refresh-interval", "10min") as cluster:
        location.change_table("create", "events", COLUMNS)
        copy_count = send_rows(cluster, violations)
        if location.kind == "catalog":
            table = location.load_table("events")
            table.append(table.scan().to_arrow())
            copy_count *= 2
        location.change_table("add-column", "events", "country text")
        reply = post_rows(cluster, "events", '{"tenant_id": 3, "country": "DE"}')
        expected = [tuple(row.get(name) for name in NAMES) for row in reversed(ROWS) for _ in range(copy_count)]
        with cluster.connect(1) as connection:
            if not wait_until(lambda: connection.execute("SELECT count(*) FROM events").fetchone()[0] > len(expected), 10):
                return [*violations, f"the other coordinator lacks the last row, whose reply was {reply.text}"]
            actual = connection.execute(f"SELECT {', '.join(NAMES)} FROM events WHERE country IS NULL ORDER BY tenant_id").fetchall()
        for reader, rows in (("Sluice", actual), ("PyIceberg", read_with_pyiceberg(location)[:-1])):
            if rows != expected:
                violations.append(f"{reader} reads row_count={len(rows)} of {len(expected)}; wrong: {[row for row in rows if row not in expected][:2]}")
    return violations


def find_violations() -> list[str]:
    violations = []
    for kind in LOCATION_KINDS:
        with create_temp_directory() as directory, open_location(kind, directory) as location:
            violations += [f"{kind}: {violation}" for violation in check_location(location)]
    return violations


run_check(find_violations)
