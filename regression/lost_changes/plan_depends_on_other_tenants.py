"""The plans that a tenant-bound user sees do not depend on another tenant's rows, and neither do the row counts.

Two tables have the same rows of the user's tenant, and one has a million rows of another tenant in the same file.
CONTROL=1 gives both the same rows.
"""

import re
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

OWN_ROW_COUNT = 100
OTHER_ROW_COUNTS = {"small": 1, "large": 1 if IS_CONTROL else 1_000_000}


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        for name, other_row_count in OTHER_ROW_COUNTS.items():
            row_ids = np.arange(OWN_ROW_COUNT + other_row_count)
            (root / "data" / name).mkdir(parents=True)
            pq.write_table(pa.table({"tenant_id": np.where(row_ids < OWN_ROW_COUNT, 1, 2), "amount": row_ids}), root / "data" / name / "0.parquet")
        security_options = ["--security-directory", str(root / "secrets")]
        subprocess.run([SLUICE, "security", "init", *security_options], check=True)
        password = subprocess.check_output([SLUICE, "security", "set-user", "acme", "--tenant", "1", *security_options], text=True).strip()
        with (Cluster(root / "data", "--workers", "1", "--memory", "512MB", "--rows-per-partition", "10000", *security_options) as cluster,
              cluster.connect(user="acme", password=password) as connection):
            def explain_query(command: str, name: str) -> str:
                lines = connection.execute(f"{command} SELECT sum(amount) FROM {name}")
                return "\n".join(line for line, in lines).replace(name, "events")

            violations = [f"a count of other tenants' rows: {count}" for name in OTHER_ROW_COUNTS
                          for count in re.findall(r"rows=(\d+)", explain_query("EXPLAIN ANALYZE", name)) if int(count) > OWN_ROW_COUNT]
            plans = [explain_query("EXPLAIN", name) for name in OTHER_ROW_COUNTS]
            return violations if plans[0] == plans[1] else [*violations, f"the plans differ: {plans}"]


run_check(find_violations)
