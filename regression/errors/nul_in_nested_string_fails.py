"""A string with U+0000 in a struct, a map or a list of them is read like one in a column of its own.

It fails no query of another tenant either. In a JSON document the escape stays error 22P05, as in PostgreSQL.

CONTROL=1 uses U+0001.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

NAMES = ("a", "a\x01b" if IS_CONTROL else "a\x00b")
CASES = [
    ("2", "SELECT length(name) FROM events", 3),
    ("2", "SELECT length(item.name) FROM events, unnest(items) item", 3),
    ("2", "SELECT length((item.tags)[1]) FROM events, unnest(items) item", 3),
    ("2", "SELECT item.name = events.name FROM events, unnest(items) item", True),
    ("2", "SELECT length((properties['x']).name) FROM events", 3),
    ("2", "SELECT length(labels[name]) FROM events", 3),
    ("2", "SELECT count(labels['a']) FROM events", 0),
    ("2", "SELECT rank() OVER (ORDER BY properties['x'], items, labels) FROM events", 1),
    ("2", """SELECT n FROM (SELECT 2 AS n, properties['x'] AS item FROM events
        UNION ALL SELECT 1, '{"name": "a", "tags": ["a"]}'::json) t ORDER BY item DESC""", 2),
    ("2", """SELECT properties['x'] > '{"name": "a", "tags": ["a"]}' FROM events""", True),
    ("2", """SELECT properties['x'] < '{"name": "a!", "tags": ["a"]}'::jsonb FROM events""", True),
    ("2", "SELECT items < items || items FROM events", True),
    ("2", "SELECT properties['x'] <= ALL (items) FROM events", True),
    ("2", "SELECT labels >= ANY (SELECT labels FROM events) FROM events", True),
    ("2", """SELECT n FROM (SELECT 2 AS n, ARRAY[items] AS lists FROM events
        UNION ALL SELECT 1, ARRAY[ARRAY['{"name": "a", "tags": ["a"]}'::json]]) t ORDER BY lists DESC""", 2),
    ("1", "SELECT (properties['x']).name FROM events", "a"),
    ("1", "SELECT labels['a'] FROM events", "a"),
    ("1", """SELECT ('{"' || name || '": "\\u0000"}')::json ->> 'a' FROM events""", "22P05"),
]


def find_violations() -> list[str]:
    item_type = pa.struct([("name", pa.string()), ("tags", pa.list_(pa.string()))])
    items = [{"name": name, "tags": [name]} for name in NAMES]
    rows = pa.table({
        "tenant_id": [1, 2],
        "name": NAMES,
        "items": pa.array([[item] for item in items], pa.list_(item_type)),
        "properties": pa.array([[("x", item)] for item in items], pa.map_(pa.string(), item_type)),
        "labels": pa.array([[(name, name)] for name in NAMES], pa.map_(pa.string(), pa.string())),
    })
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(rows, data / "events/1.parquet")
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for tenant, sql, expected in CASES:
                with cluster.connect(options=f"-c sluice.tenant={tenant}") as connection:
                    try:
                        actual = connection.execute(sql).fetchall()[0][0]
                    except psycopg.Error as error:
                        actual = error.sqlstate
                if actual != expected:
                    violations.append(f"tenant={tenant} {sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
