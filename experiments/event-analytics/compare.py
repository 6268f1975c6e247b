"""Times Sluice and DuckDB alternately on generate.py's tables. Arguments: data directory, connection string, query names."""

import math
import sys
import time

import duckdb
import psycopg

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

database = duckdb.connect(config={"threads": 2})
for table in ("events", "prices"):
    database.execute(f"CREATE TABLE {table} AS FROM '{sys.argv[1]}/{table}/*.parquet'")
connection = psycopg.connect(sys.argv[2], autocommit=True)
connection.execute("SET sluice.reuse_partial_results = off")
for name in sys.argv[3:] or QUERIES:
    sql = QUERIES[name]
    duckdb_sql = FUNNEL_BY_WINDOWS if name == "funnel" else sql.replace("approx_percentile", "approx_quantile")
    millis: tuple[list[int], list[int]] = ([], [])
    results = []
    for _ in range(7):
        for engine, text, times in zip((connection, database), (sql, duckdb_sql), millis, strict=True):
            start = time.perf_counter()
            results.append(engine.execute(text).fetchall())
            times.append(round(1000 * (time.perf_counter() - start)))
    is_same = math.isclose(results[-2][0][0], results[-1][0][0], rel_tol=0.3) if "percentile" in name else results[-2] == results[-1]
    print(name, "sluice", millis[0][2:], "duckdb", millis[1][2:], "" if is_same else f"DIFFERENT {results[-2:]}", flush=True)
