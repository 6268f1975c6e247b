"""Fails if this bug returns: one new local file whose open(2) blocks stops its table's refreshes, so all tenants' queries fail with 72000.

Trigger: a file arrives in the partition tenant_id=2 under a write lease, which blocks open(2) for 45 s. A second file then arrives for tenant 1.
Expected: tenant 1's queries succeed throughout, and see its new file after about 22 s, long before the lease ends. Tenant 2's then fail with 58030 until the lease ends.
CONTROL=1 takes no lease.
"""

import fcntl
import os
import signal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until


def sum_amounts(cluster: Cluster, tenant: int) -> str:
    """Returns the sum or the SQLSTATE."""
    try:
        return str(cluster.run_query(f"SELECT sum(amount) FROM events WHERE tenant_id = {tenant}")[0][0])
    except psycopg.Error as error:
        return str(error.sqlstate)


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        for tenant in (1, 2):
            (data / f"events/tenant_id={tenant}").mkdir(parents=True)
            for name in ("a.parquet", ".b.parquet"):
                pq.write_table(pa.table({"amount": [10]}), data / f"events/tenant_id={tenant}" / name)
        with Cluster(data, "--workers", "1", "--memory", "256MB", "--refresh-interval", "1s") as cluster:
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            with open(data / "events/tenant_id=2/.b.parquet") as file:
                if not IS_CONTROL:
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                for tenant in (2, 1):
                    os.rename(data / f"events/tenant_id={tenant}/.b.parquet", data / f"events/tenant_id={tenant}/b.parquet")
                outcomes = set()

                def has_new_file() -> bool:
                    outcomes.add(sum_amounts(cluster, 1))
                    return "20" in outcomes

                if not wait_until(has_new_file, 38) or outcomes - {"10", "20"}:
                    return [f"tenant_id=1: expected=20 within 38 s {outcomes=}"]
                if not IS_CONTROL and (outcome := sum_amounts(cluster, 2)) != "58030":
                    return [f"tenant_id=2 during the lease: expected=58030 {outcome=}"]
            return [] if wait_until(lambda: sum_amounts(cluster, 2) == "20", 20) else ["tenant_id=2 after the lease: expected=20"]


run_check(find_violations)
