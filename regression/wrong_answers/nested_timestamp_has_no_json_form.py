"""A timestamp in a struct or a map has the form that PostgreSQL 18's to_json gives it in UTC, and keeps its value.

CONTROL=1 stores the expected texts as strings.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

# The time zone of the column, the microseconds since 1970, and the expected text.
CASES = [
    (None, 1_704_164_645_000_000, "2024-01-02T03:04:05"),
    ("UTC", 1_704_164_645_120_000, "2024-01-02T03:04:05.12+00:00"),
    (None, -62_135_596_801_000_000, "0001-12-31T23:59:59 BC"),
    ("UTC", -62_135_596_801_000_000, "0001-12-31T23:59:59+00:00 BC"),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        for index, (zone, micros, text) in enumerate(CASES):
            value, value_type = (text, pa.string()) if IS_CONTROL else (micros, pa.timestamp("us", zone))
            item_type = pa.struct([("created", value_type), ("updates", pa.list_(value_type))])
            item = {"created": value, "updates": [value]}
            (data / f"events_{index}").mkdir()
            pq.write_table(pa.table({
                "created": pa.array([value], value_type),
                "item": pa.array([item], item_type),
                "items": pa.array([[item]], pa.list_(item_type)),
                "entries": pa.array([[(value, value)]], pa.map_(value_type, value_type)),
            }), data / f"events_{index}/1.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster, cluster.connect() as connection:
            for index, (_, _, text) in enumerate(CASES):
                item_text = f'{{"created":"{text}","updates":["{text}"]}}'
                for zone, expression, expected in [
                    ("UTC", "to_json(created)::text", f'"{text}"'),
                    ("UTC", "to_json(item)::text", item_text),
                    ("UTC", "to_json(items)::text", f"[{item_text}]"),
                    ("UTC", "to_json(entries)::text", f'{{"{text}":"{text}"}}'),
                    ("UTC", "item ->> 'created'", text),
                    ("UTC", "item @> jsonb_build_object('created', created)", True),
                    *(("Asia/Kolkata", f"{part} = created", True) for part in (
                        "item.created", "(items[1]).created", "(item.updates)[1]", "entries[created]")),
                ]:
                    connection.execute(f"SET TIME ZONE '{zone}'")
                    sql = f"SELECT {expression} FROM events_{index}"
                    if (actual := connection.execute(sql).fetchall()[0][0]) != expected:
                        violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
