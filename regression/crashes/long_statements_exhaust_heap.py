"""Statements of up to 4 MB with a million tokens or literals are refused by a small coordinator, which keeps serving."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import Cluster, create_temp_directory, run_check

LITERALS = ",".join(["1"] * 2_000_000)
TOKENS = " OR ".join(["a"] * 490_000)
QUERIES = [f"SELECT 1 IN ({LITERALS})", f"SELECT {TOKENS}"]
STATEMENTS = [template.format(query) for query in QUERIES for template in ["{}", "COPY ({}) TO STDOUT", "DECLARE c CURSOR WITH HOLD FOR {}"]]


def find_sqlstate(cluster: Cluster, sql: str, is_prepared: bool) -> str | None:
    try:
        with cluster.connect() as connection:
            connection.execute(sql, prepare=is_prepared)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def find_violations() -> list[str]:
    with create_temp_directory() as directory, Cluster(directory, "--workers", "1", "--memory", "256MB") as cluster, ThreadPoolExecutor(2) as pool:
        outcomes = [(sql, pool.submit(find_sqlstate, cluster, sql, is_prepared)) for sql in STATEMENTS for is_prepared in (False, True)]
        violations = [f"{sql[:50]}: sqlstate={outcome.result()}" for sql, outcome in outcomes if outcome.result() not in ("53200", "54001")]
        if not violations:
            cluster.run_query("SELECT 1")
        return violations


run_check(find_violations)
