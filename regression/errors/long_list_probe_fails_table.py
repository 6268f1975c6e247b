"""T8: one very long list without statistics beside a file of doubles does not fail queries of other columns.

The coordinator reads the list to select the element type, and the list exceeds its pool.
CONTROL=1 stores bigints in both files.
"""

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, wait_until

ELEMENT_COUNT = 3_000_000


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        items = pa.ListArray.from_arrays([0, ELEMENT_COUNT], np.arange(ELEMENT_COUNT) % 5)
        pq.write_table(pa.table({"id": [1], "items": items}), data / "events/1.parquet", write_statistics=False)
        pq.write_table(pa.table({"id": [2], "items": [[1 if IS_CONTROL else 1.0]]}), data / "events/2.parquet")
        errors: list[str] = []
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster:

            def check_answer() -> bool:
                try:
                    return cluster.run_query("SELECT sum(id) FROM events") == [(3,)]
                except psycopg.Error as error:
                    errors.append(f"{error.sqlstate} {error.diag.message_primary}")
                    return False

            return [] if wait_until(check_answer, 60) else [f"no correct answer within 60 s: {errors[-1:]}"]


run_check(find_violations)
