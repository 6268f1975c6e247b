"""One request for `/v1/status` must not end a coordinator.

Trigger: the history has 950 statements, 700 of them with an error, that quote 8,192 control characters. One client lists 1,000 queries.
Promises: B10, B11.
Expected: a reply, and both nodes keep running.
Cause: `JsonResponses.sendJson` built the whole body as a string, concatenated it and encoded it, and nothing bounded its size.
Each control character took six characters there, of two bytes each if any text is beyond Latin-1.
CONTROL=1 uses letters.
"""

import contextlib
import os
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMORY = os.environ.get("MEMORY", "256MB")
TEXT = "語" + ("x" if IS_CONTROL else "\x01") * 8200


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1]}), data / "events/0.parquet")
        with Cluster(data, "--workers", "1", "--memory", MEMORY) as cluster:
            with cluster.connect() as connection:
                for index in range(256):
                    connection.execute(f"SELECT {index} /* {TEXT} */")
                    for sql in (f"SELECT '{index}{TEXT}'::integer", f"SELECT '{index}{TEXT}'::date", f"SELECT now() AT TIME ZONE '{index}{TEXT}'"):
                        with contextlib.suppress(psycopg.DataError):
                            connection.execute(sql)
            try:
                with urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/v1/status?limit=1000", timeout=60) as response:
                    print(f"reply_bytes={len(response.read())}")
            except OSError as error:
                print(repr(error))
            return [f"node_id={path.parent.name} has had an OutOfMemoryError"
                    for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]


run_check(find_violations)
