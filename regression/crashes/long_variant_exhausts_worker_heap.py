"""One long scalar in a VARIANT must not end a worker.

Trigger: one query counts a VARIANT column whose only value is 25 MB of binary. FORM=text has 25 MB of text with one Japanese
character, and FORM=escapes 7 MB of control characters with one.
Promises: B10, B11.
Expected: the count or an error that names a limit, and both nodes keep running.
Cause: `VariantDecoder` copied, decoded and formatted a scalar before `reserveText` reserved it. Its 8 bytes for each character also did not
cover an escape of six UTF-16 characters in a growing buffer.
CONTROL=1 has a hundredth of the length.
"""

import json
import os
import struct

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
BINARY_HEADER, STRING_HEADER, EMPTY_METADATA = b"\x3c", b"\x40", b"\x01\x00\x00"
HEADER, CHARACTER, LENGTH = {"binary": (BINARY_HEADER, "a", 25_000_000), "text": (STRING_HEADER, "a", 25_000_000),
                             "escapes": (STRING_HEADER, "\x01", 7_000_000)}[os.environ.get("FORM", "binary")]
SPARK_SCHEMA = {"type": "struct", "fields": [{"name": "payload", "type": "variant"}]}


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        content = (CHARACTER * (LENGTH // 100 if IS_CONTROL else LENGTH) + "語").encode()
        rows = pa.table({"tenant_id": [1], "payload": [{"value": HEADER + struct.pack("<I", len(content)) + content, "metadata": EMPTY_METADATA}]})
        pq.write_table(rows.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": json.dumps(SPARK_SCHEMA)}),
                       data / "events/0.parquet", compression="zstd")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
            try:
                with cluster.connect(options="-c statement_timeout=9s") as connection:
                    print(connection.execute("SELECT count(payload) FROM events").fetchall())
            except psycopg.Error as error:
                print(f"sqlstate={error.sqlstate}: {error}")
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
