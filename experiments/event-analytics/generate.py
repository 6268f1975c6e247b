"""Writes 5M events of 200,000 skewed users, and 1M price changes of 5,000 products, to the directory in argv[1]."""

import sys
from pathlib import Path

import duckdb

TABLES = {
    "events": """SELECT 1 AS tenant_id, range AS event_id, (200000 * random() ^ 3)::bigint AS user_id,
        (5000 * random() ^ 2)::bigint AS product_id, ['view', 'view', 'view', 'search', 'cart', 'pay'][1 + floor(6 * random())::int] AS kind,
        timestamp '2026-01-01' + to_microseconds(range * 500000 + floor(500000 * random())::bigint) AS event_time,
        exp(10 * random()) AS duration, '/page/' || (1000000 * random())::int AS url FROM range(5000000)""",
    "prices": """SELECT 1 AS tenant_id, (5000 * random())::bigint AS product_id,
        timestamp '2026-01-01' + to_microseconds(range * 2500000) AS price_time, (10000 * random())::bigint AS cents FROM range(1000000)""",
}

database = duckdb.connect(config={"threads": 1})
database.execute("SELECT setseed(0.5)")
for name, query in TABLES.items():
    directory = Path(sys.argv[1]) / name
    directory.mkdir(parents=True)
    database.execute(f"COPY ({query}) TO '{directory}/part.parquet'")
