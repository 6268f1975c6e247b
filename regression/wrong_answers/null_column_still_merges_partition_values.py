"""A stored column of NULLs merges no partition values that are equal in its type but have different texts.

CONTROL=1 leaves that column out of the file.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

CASES = {"version": (pa.json_(), ["1.1", "1.10"]), "delta": (pa.float64(), ["-0", "0"]), "term": (pa.duration("us"), ["1 mon", "30 days"])}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for name, (null_type, values) in CASES.items():
            for value in values:
                (data / f"{name}s/{name}={value}").mkdir(parents=True)
                pq.write_table(pa.table({"amount": [1]}), data / f"{name}s/{name}={value}/0.parquet")
            null_column = {} if IS_CONTROL else {name: pa.nulls(1, null_type)}
            pq.write_table(pa.table({"amount": [1], **null_column}), data / f"{name}s/0.parquet")
        with Cluster(data, "--workers", "0") as cluster:
            for name, (_, values) in CASES.items():
                sql = f"SELECT {name}::text, count(*) FROM {name}s WHERE {name} IS NOT NULL GROUP BY {name} ORDER BY 1"
                expected, actual = [(value, 1) for value in values], cluster.run_query(sql)
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
