"""Times Sluice and its peers alternately on generate.py's tables. Arguments: data directory, connection string, query names.

CLICKHOUSE_URL adds a ClickHouse server that has loaded the same tables.
"""

import math
import os
import re
import sys
import time
from collections.abc import Callable

import duckdb
import psycopg
import requests

STEPS = "kind = 'view', kind = 'cart', kind = 'pay'"
# DuckDB has no funnel aggregate. Each window carries the latest start of a chain that reaches its step.
FUNNEL_BY_WINDOWS = """SELECT reached, count(*) FROM (SELECT max(CASE WHEN kind = 'pay' AND event_time <= second + INTERVAL 1 DAY THEN 3
    WHEN second IS NOT NULL THEN 2 WHEN first IS NOT NULL THEN 1 ELSE 0 END) AS reached FROM (
  SELECT *, max(first) FILTER (kind = 'cart' AND event_time <= first + INTERVAL 1 DAY) OVER w AS second FROM (
    SELECT user_id, kind, event_time, max(event_time) FILTER (kind = 'view') OVER w AS first FROM events))
  GROUP BY user_id) GROUP BY 1 ORDER BY 1""".replace("OVER w", "OVER (PARTITION BY user_id ORDER BY event_time ROWS UNBOUNDED PRECEDING)")
QUERIES = {
    "qualify_first": "SELECT count(*), sum(event_id) FROM (SELECT event_id FROM events "
                     "QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY event_time DESC) = 1) q",
    "qualify_top": "SELECT count(*), sum(event_id) FROM (SELECT event_id FROM events "
                   "QUALIFY rank() OVER (PARTITION BY product_id ORDER BY duration DESC) <= 5) q",
    "qualify_lag": "SELECT count(*) FROM (SELECT 1 FROM events "
                   "QUALIFY event_time - lag(event_time) OVER (PARTITION BY user_id ORDER BY event_time) > interval '30 minutes') q",
    "asof_inner": "SELECT count(*), sum(cents) FROM events e ASOF JOIN prices p ON e.product_id = p.product_id AND event_time >= price_time",
    "asof_left": "SELECT kind, count(cents), max(url) FROM events e ASOF LEFT JOIN prices p "
                 "ON e.product_id = p.product_id AND event_time < price_time GROUP BY 1 ORDER BY 1",
    "asof_self": "SELECT count(*), sum(length(v.url)) FROM events e ASOF JOIN (SELECT * FROM events WHERE kind = 'view') v "
                 "ON e.user_id = v.user_id AND e.event_time > v.event_time WHERE e.kind = 'pay'",
    "asof_no_key": "SELECT count(*), sum(cents) FROM events e ASOF JOIN prices p ON event_time >= price_time",
    "funnel": f"SELECT reached, count(*) FROM (SELECT window_funnel('1 day', event_time, {STEPS}) AS reached FROM events "
              "GROUP BY user_id) f GROUP BY 1 ORDER BY 1",
    "percentile": "SELECT approx_percentile(duration, 0.95) FROM events",
    "percentile_5000": "SELECT avg(p) FROM (SELECT approx_percentile(duration, 0.5) AS p FROM events GROUP BY product_id) g",
    "percentile_200000": "SELECT avg(p) FROM (SELECT approx_percentile(duration, 0.5) AS p FROM events GROUP BY user_id) g",
}


def translate_for_duckdb(name: str) -> str:
    return FUNNEL_BY_WINDOWS if name == "funnel" else QUERIES[name].replace("approx_percentile", "approx_quantile")


def translate_for_clickhouse(name: str) -> str:
    """quantileBFloat16 is the same histogram as approx_percentile. ClickHouse's ASOF JOIN needs a key."""
    sql = QUERIES[name].replace("window_funnel('1 day', event_time", "windowFunnel(86400000000)(toUInt64(toUnixTimestamp64Micro(event_time))")
    sql = re.sub(r"approx_percentile\(duration, (\S+)\)", r"quantileBFloat16(\1)(duration)", sql)
    sql = sql.replace("lag(event_time)", "lag(toNullable(event_time))")
    return sql.replace("ON event_time", "ON e.tenant_id = p.tenant_id AND event_time").replace("interval '30 minutes'", "1800")


def query_clickhouse(name: str) -> list[tuple]:
    response = requests.post(os.environ["CLICKHOUSE_URL"], params={"output_format_json_quote_64bit_integers": 0}, timeout=600,
                             data=translate_for_clickhouse(name) + " FORMAT JSONCompact")
    assert response.ok, response.text
    return [tuple(row) for row in response.json()["data"]]


database = duckdb.connect(config={"threads": 2})
for table in ("events", "prices"):
    database.execute(f"CREATE TABLE {table} AS FROM '{sys.argv[1]}/{table}/*.parquet'")
connection = psycopg.connect(sys.argv[2], autocommit=True)
connection.execute("SET sluice.reuse_partial_results = off")
engines: dict[str, Callable[[str], list[tuple]]] = {
    "sluice": lambda name: connection.execute(QUERIES[name]).fetchall(),
    "duckdb": lambda name: database.execute(translate_for_duckdb(name)).fetchall(),
}
if "CLICKHOUSE_URL" in os.environ:
    engines["clickhouse"] = query_clickhouse
for name in sys.argv[3:] or QUERIES:
    millis: dict[str, list[int]] = {engine: [] for engine in engines}
    results = {}
    for _ in range(7):
        for engine, run_query in engines.items():
            start = time.perf_counter()
            results[engine] = run_query(name)
            millis[engine].append(round(1000 * (time.perf_counter() - start)))
    expected = results["sluice"]
    is_same = all(math.isclose(expected[0][0], rows[0][0], rel_tol=0.3) if "percentile" in name else expected == rows
                  for rows in results.values())
    print(name, *(f"{engine} {sorted(times[2:])}" for engine, times in millis.items()), "" if is_same else f"DIFFERENT {results}", flush=True)
