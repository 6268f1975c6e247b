"""Fails if this bug returns: `struct::jsonb->>'member'` returns the stored JSON text instead of the jsonb text, unless rewrites are off.

Trigger (default settings): a struct member or a map value is a string in one file, and a double, a struct or a list in another, so its type is text.
The query extracts it with `->>` after a cast of the column to jsonb.
Expected: the text of the jsonb value, as in PostgreSQL and with `sluice.optimizer_rewrites = off`: 0.0000001, 100000000000000000000, [1, 2].
CONTROL=1 stores the member as a string in all files.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

MEMBER_VALUES_BY_FILE = {"strings": ["low", "high"], "doubles": [1e-7, 1e20], "lists": [[1, 2]]}
JSONB_TEXTS_BY_FILE = {"strings": ["low", "high"], "doubles": ["0.0000001", "100000000000000000000"], "lists": ["[1, 2]"]}
EXPECTED_BY_QUERY = {
    "SELECT reading::jsonb->>'level' FROM samples ORDER BY id": [text for texts in JSONB_TEXTS_BY_FILE.values() for text in texts],
    "SELECT count(*) FROM samples WHERE reading::jsonb->>'level' = '0.0000001'": [1],
    "SELECT count(*) FROM samples WHERE reading::jsonb->>'level' = (reading::jsonb->'level') #>> '{}'": [5],
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "samples").mkdir()
        first_id = 0
        for name, values in (JSONB_TEXTS_BY_FILE if IS_CONTROL else MEMBER_VALUES_BY_FILE).items():
            columns = {"tenant_id": [1] * len(values), "id": range(first_id, first_id + len(values)), "reading": [{"level": value} for value in values]}
            pq.write_table(pa.table(columns), data / "samples" / f"{name}.parquet")
            first_id += len(values)
        with Cluster(data, "--workers", "1", "--memory", "256MB") as cluster, cluster.connect() as connection:
            for rewrites in ("on", "off"):
                connection.execute(f"SET sluice.optimizer_rewrites = {rewrites}")
                for sql, expected in EXPECTED_BY_QUERY.items():
                    actual = [row[0] for row in connection.execute(sql)]
                    if actual != expected:
                        violations.append(f"{rewrites=} {sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
