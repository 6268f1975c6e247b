"""Statements with very large values or plans, for the dashboard data. $LARGE_TENANT selects their tenant."""

import os

LARGE_TENANT = os.environ["LARGE_TENANT"]
ROWS = f"FROM events WHERE tenant_id = {LARGE_TENANT}"


def join_items(template: str, count: int, separator: str = ", ") -> str:
    return separator.join(template.replace("#", str(index)) for index in range(count))


def list_numbers(count: int) -> str:
    return f"(SELECT n, n * 7 AS m FROM generate_series(1, {count}) n)"


def chain_laterals(count: int) -> str:
    joins = "".join(
        f" LEFT JOIN LATERAL (SELECT n FROM generate_series(1, 300) n WHERE n > t{index}.n ORDER BY 1 LIMIT 1) t{index + 1} ON true"
        for index in range(count)
    )
    return f"SELECT max(t{count}.n) FROM generate_series(1, 10) t0 (n){joins}"


def select_subqueries(count: int) -> str:
    return f"SELECT {join_items('(SELECT max(m) FROM generate_series(1, 9) m WHERE m < n + #)', count)} FROM generate_series(1, 3) n"


def select_windows(count: int) -> str:
    return f"SELECT {join_items('sum(n) OVER (PARTITION BY n % (2 + #))', count)} FROM generate_series(1, 3) n"


STATEMENTS = {
    "laterals_20": chain_laterals(20),
    "laterals_190": chain_laterals(190),
    "subqueries_40": select_subqueries(40),
    "subqueries_400": select_subqueries(400),
    "windows_100": select_windows(100),
    "windows_1000": select_windows(1000),
    "window_string_agg": f"SELECT length(s) FROM (SELECT string_agg(page_path, ',') OVER (PARTITION BY country) s {ROWS} LIMIT 10) t",
    "window_all_rows": f"SELECT sum(length(s)) FROM (SELECT string_agg(page_path, ',') OVER (PARTITION BY country) s {ROWS}) t",
    "window_growing_array": f"SELECT sum(cardinality(s)) FROM (SELECT array_agg(event_id) OVER (ORDER BY event_id) s {ROWS}) t",
    "lag_default": f"SELECT sum(length(s)) FROM (SELECT lag(page_path, 5000, repeat('x', 3000000)) OVER (ORDER BY event_id) s {ROWS}) t",
    "in_8_constants": f"SELECT count(*) {ROWS} AND country IN ({join_items('md5(repeat(chr(120), 30000000 + #))', 8)})",
    "in_100_constants": f"SELECT count(*) {ROWS} AND country IN ({join_items('repeat(chr(120), 30000000 + #)', 100)})",
    "select_100_constants": f"SELECT {join_items('md5(repeat(chr(120), 30000000 + #))', 100)}",
    "union_under_in": f"SELECT count(*) FROM ({join_items(f'SELECT user_id {ROWS} AND duration_ms > #', 200, ' UNION ALL ')}) t"
    f" WHERE user_id IN ({join_items('#', 10000)})",
    "json_contains": f"SELECT a @> b FROM (SELECT jsonb_agg(n) a, jsonb_agg(n ORDER BY n DESC) b FROM {list_numbers(100000)} s) t",
    "json_contains_objects": f"SELECT a @> a FROM (SELECT jsonb_agg(jsonb_build_object('k', n)) a FROM {list_numbers(100000)} s) t",
    "cast_array": "SELECT cardinality(('{' || repeat('a,', 15000000) || 'a}')::text[])",
    "cast_jsonb": "SELECT jsonb_array_length(('[' || repeat('1,', 15000000) || '1]')::jsonb)",
    "cast_jsonb_exponents": "SELECT length(('[' || repeat('1e1000,', 1000000) || '1]')::jsonb::text)",
    "array_agg_2m": f"SELECT cardinality(array_agg(n)) FROM {list_numbers(2000000)} s",
    "array_agg_20m": f"SELECT cardinality(array_agg(n)) FROM {list_numbers(20000000)} s",
    "jsonb_agg_5m": f"SELECT jsonb_array_length(jsonb_agg(n)) FROM {list_numbers(5000000)} s",
    "not_in_100k": f"SELECT count(*) FROM {list_numbers(100000)} a WHERE (n, m) NOT IN (SELECT m, n FROM {list_numbers(100000)} b)",
    "not_in_1m": f"SELECT count(*) FROM {list_numbers(1000000)} a WHERE (n, m) NOT IN (SELECT m, n FROM {list_numbers(1000000)} b)",
    "or_join_100k": f"SELECT count(*) FROM {list_numbers(100000)} a JOIN {list_numbers(100000)} b ON a.n = b.m OR a.m = b.n",
    "or_join_1m": f"SELECT count(*) FROM {list_numbers(1000000)} a JOIN {list_numbers(1000000)} b ON a.n = b.m OR a.m = b.n",
    "in_join_100k": f"SELECT count(*) FROM {list_numbers(100000)} a JOIN {list_numbers(100000)} b ON a.n IN (b.m, b.n)",
    "any_join_100k": f"SELECT count(*) FROM {list_numbers(100000)} a JOIN {list_numbers(100000)} b ON a.n = ANY (ARRAY[b.m, b.n])",
    "sort_wide_constant": f"SELECT length(w) FROM (SELECT repeat('x', 3000000) w {ROWS} ORDER BY event_id OFFSET 500 LIMIT 1) t",
    "group_wide_case": f"SELECT count(*) FROM (SELECT DISTINCT event_id % 3000, CASE WHEN is_error THEN repeat('x', 3000000) END {ROWS}) t",
    "join_wide_row": f"SELECT sum(strpos(w, page_path)) FROM events, (SELECT string_agg(page_path, '') w {ROWS}) t",
    "wide_result_row": f"SELECT {join_items('w', 30)} FROM (SELECT repeat(country, 10000000) w {ROWS} LIMIT 1) t",
    "nested_array_text": "SELECT length(" + "ARRAY[" * 30 + "'\"'" + "]::text" * 30 + ")",
    "unnest_wide": f"SELECT count(*) FROM (SELECT array_agg(page_path) a {ROWS}) t, unnest(a) u WHERE u = ANY (a)",
    "subscript_loop": f"SELECT count(a[n]) FROM (SELECT array_agg(event_id) a {ROWS}) t, generate_series(1, 100000) n",
    "recursive_doubling": "WITH RECURSIVE r (a) AS (SELECT ARRAY[1] UNION ALL SELECT a || a FROM r) SELECT max(cardinality(a)) FROM r",
    "many_distinct": f"SELECT {join_items('count(DISTINCT event_id + #)', 300)} {ROWS}",
    "many_patterns": f"SELECT count(*) {ROWS} AND ({join_items('page_path || event_id ~ $$x#.*y$$', 900, ' OR ')})",
    "empty_sets": f"SELECT count(*) FROM events, regexp_matches(repeat(page_path, 2000), '(z)q', 'g') WHERE tenant_id = {LARGE_TENANT}",
    "wide_cube": f"SELECT count(*) FROM (SELECT 1 {ROWS} GROUP BY CUBE ({join_items('event_id % (2 + #)', 12)})) t",
}
