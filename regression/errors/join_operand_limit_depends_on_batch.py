"""The limit on a function's result applies to one row, also in a range join's bound and in a key of a join on OR.

Each of 3,000 rows builds a string of up to 240 kB. CONTROL=1 builds short strings.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 3000
REPEAT_COUNT = 6 if IS_CONTROL else 60_000
OPERAND = f"length(repeat(a.id::text, {REPEAT_COUNT})) % 3"
KEY = f"repeat(({{}}.id + 1000)::text, {REPEAT_COUNT})"
CONDITIONS = [
    f"b.id BETWEEN a.id AND a.id + {OPERAND}",
    f"b.id = a.id OR b.id = a.id + {OPERAND}",
    f"b.id BETWEEN a.id + {OPERAND} AND a.id AND a.id <= b.id + {OPERAND.replace('a.id', 'b.id')}",
    f"b.id = -a.id - 1 OR {KEY.format('a')} = {KEY.format('b')}",
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"id": range(ROW_COUNT)}), data / "events" / "0.parquet")
        with Cluster(data, "--workers", "0", "--memory", "1GB") as cluster:
            for condition in CONDITIONS:
                try:
                    rows = cluster.run_query(f"SELECT count(*) FROM events a JOIN events b ON {condition}")
                    violations += [] if rows == [(ROW_COUNT,)] else [f"{condition}: {rows=}"]
                except psycopg.Error as error:
                    violations.append(f"{condition}: sqlstate={error.sqlstate} {error}")
    return violations


run_check(find_violations)
