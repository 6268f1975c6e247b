"""400 new files of one tenant whose open(2) blocks fail no query of another tenant.

Write leases block them for 45 s. CONTROL=1 blocks one of the files.
"""

import contextlib
import fcntl
import signal
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

FILE_COUNT = 400


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for tenant in (1, 2):
            (data / f"events/tenant_id={tenant}").mkdir(parents=True)
            pq.write_table(pa.table({"amount": [10]}), data / f"events/tenant_id={tenant}/a.parquet")
        paths = [data / f"events/tenant_id=2/.{index}.parquet" for index in range(FILE_COUNT)]
        for path in paths:
            pq.write_table(pa.table({"amount": [10]}), path)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster, contextlib.ExitStack() as stack:
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            for path in paths[:1] if IS_CONTROL else paths:
                fcntl.fcntl(stack.enter_context(open(path)), fcntl.F_SETLEASE, fcntl.F_WRLCK)
            for path in paths:
                path.rename(path.with_name(path.name[1:]))
            start_time = time.monotonic()
            while (elapsed_seconds := time.monotonic() - start_time) < 45:
                try:
                    assert cluster.run_query("SELECT sum(amount) FROM events WHERE tenant_id = 1") == [(10,)]
                except psycopg.Error as error:
                    return [f"{elapsed_seconds=:.0f} sqlstate={error.sqlstate} {error}"]
                time.sleep(0.5)
            return []


run_check(find_violations)
