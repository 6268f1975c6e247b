"""A refusal for memory names no file to a session that is restricted to a tenant.

CONTROL=1 writes the other tenant's file with few row groups.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        rows = pa.table({f"column_{index}": range(2000) for index in range(50)})
        for tenant, row_group_size in [("acme", 2000), ("other-customer", 2000 if IS_CONTROL else 1)]:
            (directory / "events" / f"tenant_id={tenant}").mkdir(parents=True)
            pq.write_table(rows, directory / "events" / f"tenant_id={tenant}" / "a.parquet", row_group_size=row_group_size)
        with Cluster(directory, "--workers", "0", "--memory", "256MB") as cluster:
            try:
                cluster.connect(options="-c sluice.tenant=acme").execute("SELECT count(*) FROM events")
            except psycopg.Error as error:
                if str(directory) in str(error):
                    return [f"sqlstate={error.sqlstate} {error}"]
            return []


run_check(find_violations)
