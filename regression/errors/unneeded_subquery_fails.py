"""A subquery that PostgreSQL does not evaluate raises no error, and the statement returns PostgreSQL's rows.

Each subquery divides by the column `divisor`, which is 0 in one row. CONTROL=1 stores no 0. Only `removed_outer_row` and `lateral_select_list` still fail.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

ROWS = [{"id": 1, "divisor": 1}, {"id": 2, "divisor": 2 if IS_CONTROL else 0}]
QUOTIENT_SQL = "(SELECT sum(2 / divisor) FROM items)"
JOIN_SQL = f"""SELECT count(*) FROM items a {{}} JOIN items b
    ON a.id = b.id AND CASE WHEN a.id + b.id > 0 THEN true ELSE a.id = {QUOTIENT_SQL} END"""
GUARDED_SQL = "SELECT CASE WHEN id > 2 THEN ({}) END FROM items"
STATEMENTS = {
    "empty_outer_query": f"SELECT {QUOTIENT_SQL} FROM items WHERE id % 5 = 4",
    "left_join": JOIN_SQL.format("LEFT"),
    "right_join": JOIN_SQL.format("RIGHT"),
    "full_join": JOIN_SQL.format("FULL"),
    "join_key": GUARDED_SQL.format("SELECT count(*) FROM items a JOIN items b ON 2 / a.divisor = b.id"),
    "removed_outer_row": """SELECT * FROM (SELECT max((SELECT count(*) FROM items c WHERE c.id < 2 / a.divisor)) AS n
        FROM items a JOIN items b ON a.id + 1 = b.id) t WHERE n >= 0""",
    "lateral_select_list": """SELECT count(q) FROM items a
        LEFT JOIN LATERAL (SELECT 2 / divisor AS q FROM items b WHERE b.id < a.id) l ON q >= a.id""",
    "unread_column": f"SELECT max(id) FROM (SELECT id, {QUOTIENT_SQL} FROM items ORDER BY id LIMIT 2) t",
    "recursive_with": GUARDED_SQL.format("""WITH RECURSIVE r (n) AS
        (SELECT 2 / divisor FROM items UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT max(n) FROM r"""),
    "nondeterministic_with": "WITH w AS (SELECT 2 / divisor + random() AS n FROM items) "
                             + GUARDED_SQL.format("SELECT max(a.n + b.n) FROM w a, w b"),
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        (data / "items").mkdir()
        pq.write_table(pa.Table.from_pylist(ROWS), data / "items" / "0.parquet")
        postgres.execute("CREATE TABLE items (id bigint, divisor bigint)")
        postgres.cursor().executemany("INSERT INTO items VALUES (%(id)s, %(divisor)s)", ROWS)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for name, sql in STATEMENTS.items():
                expected_rows = postgres.execute(sql).fetchall()
                try:
                    if (rows := cluster.run_query(sql)) != expected_rows:
                        violations.append(f"{name}: rows={rows}, expected {expected_rows}")
                except psycopg.Error as error:
                    violations.append(f"{name}: sqlstate={error.sqlstate}")
    return ["; ".join(violations)] if violations else []


run_check(find_violations)
