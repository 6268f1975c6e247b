"""R2: a select item reads the grouping key that it equals once PostgreSQL has rewritten both.

CONTROL=1 writes each key like its item.
"""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

# The select item, the grouping with a placeholder for the key, and the key.
CASES = {
    "conjunction": ("b AND k BETWEEN 1 AND 2", "ROLLUP (b, k, {})", "b AND k >= 1 AND k <= 2"),
    "substring": ("substring(s FROM 1 FOR 1)", "{}", "substring(s FOR 1)"),
    "not_in": ("k NOT IN (1)", "ROLLUP (k, {})", "k <> 1"),
    "logarithm": ("log10(k::numeric) > 0", "ROLLUP (k, {})", "log(k::numeric) > 0"),
    "constant": ("k + length('ab')", "ROLLUP (k, {})", "k + 2"),
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory, start_postgres() as postgres, Cluster(data_directory, "--workers", "0") as cluster:
        for name, (item, grouping, key) in CASES.items():
            sql = f"""SELECT {item} FROM (VALUES (true, 1, 'ab'), (true, 3, 'cd')) t (b, k, s)
                GROUP BY {grouping.format(item if IS_CONTROL else key)} ORDER BY 1"""
            try:
                if (rows := cluster.run_query(sql)) != postgres.execute(sql).fetchall():
                    violations.append(f"{name}: {rows=}")
            except psycopg.Error as error:
                violations.append(f"{name}: sqlstate={error.sqlstate}")
    return ["; ".join(violations)] if violations else []


run_check(find_violations)
