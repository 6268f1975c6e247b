"""A canceled query frees its memory within 2 s, although a write lease blocks its read of a local file.

CONTROL=1 releases the lease with the cancellation.
"""

import fcntl
import signal
import urllib.request

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

FILE_COUNT = 4


def get_query_memory_bytes(cluster: Cluster) -> int:
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{cluster.http_port}/metrics").read().decode()
    return next(int(line.split()[1]) for line in metrics.splitlines() if line.startswith("sluice_query_memory_bytes"))


def find_violations() -> list[str]:
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with create_temp_directory() as data:
        (data / "events").mkdir()
        for index in range(FILE_COUNT):
            pq.write_table(pa.table({"value": range(4_000_000)}), data / "events" / f"{index}.parquet")
        with (Cluster(data, "--workers", "0", "--memory", "96MB", "--disk-cache-size", "0") as cluster,
              open(data / "events" / f"{FILE_COUNT - 1}.parquet") as file):
            cluster.run_query("SELECT sum(value % 7) FROM events")
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            try:
                cluster.connect(options="-c statement_timeout=5s").execute("SELECT sum(value % 11) FROM events")
                raise RuntimeError("the query ended before its statement_timeout")
            except psycopg.errors.QueryCanceled:
                if IS_CONTROL:
                    file.close()
            if wait_until(lambda: get_query_memory_bytes(cluster) == 0, 2):
                return []
            return [f"held_bytes={get_query_memory_bytes(cluster)} 2 s after the cancellation"]


run_check(find_violations)
