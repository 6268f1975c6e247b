"""C10, R35: reuse of partial results gives the same bytes, and time zone rules from 1970 on are those of the release.

A `timestamp` time column is compared with a `timestamptz` bound, as in `event_time >= now() - interval '7 days'`, in the
session zone America/Vancouver. A dashboard repeats the count while the bound slides through December 2026.

Each count must equal the arithmetic one, as it does with `sluice.reuse_partial_results = off`.
The JDK's rules for that month differ from the release's if its time zone database is older than 2026b.

CONTROL=1 uses America/Phoenix, which has the same offset in both databases.
"""

from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 400_000
START_TIME = datetime(2026, 12, 1)
ZONE = "America/Phoenix" if IS_CONTROL else "America/Vancouver"
STATEMENTS = {
    "lower_bound": ("SELECT count(*) FROM events WHERE tenant_id = 1 AND event_time >= timestamptz '{}-07'", lambda index: ROW_COUNT - index),
    "upper_bound": ("SELECT count(*) FROM events WHERE tenant_id = 1 AND event_time < timestamptz '{}-07'", lambda index: index),
    "periods": ("SELECT count(*) FILTER (WHERE event_time >= timestamptz '{}-07') FROM events WHERE tenant_id = 1", lambda index: ROW_COUNT - index),
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        times = [START_TIME + timedelta(seconds=index) for index in range(ROW_COUNT)]
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "event_time": times}), data / "events" / "0.parquet")
        with Cluster(data, "--workers", "1") as cluster, cluster.connect() as connection, cluster.connect() as reference:
            connection.execute(f"SET TIME ZONE '{ZONE}'")
            reference.execute(f"SET TIME ZONE '{ZONE}'")
            reference.execute("SET sluice.reuse_partial_results = off")
            for name, (template, compute_count) in STATEMENTS.items():
                for index in range(150_000, 200_000, 600):
                    sql = template.format(times[index])
                    expected = compute_count(index)
                    without_reuse = reference.execute(sql).fetchone()[0]
                    assert without_reuse == expected, f"{sql}: {expected=} {without_reuse=}"
                    actual = connection.execute(sql).fetchone()[0]
                    if actual != expected:
                        violations.append(f"{name}: {sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
