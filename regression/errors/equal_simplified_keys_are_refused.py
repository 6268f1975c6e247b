"""R3: reports with grouping sets give PostgreSQL's rows.

A report with selectable dimensions has `CASE 'region' WHEN 'region' THEN region ... END` as a key. If the user selects a
dimension that is also another key, the two keys are equal once simplified. Each select item is exactly one of the keys.

Expected: PostgreSQL's rows.
Actual: 0A000. docs/sql.md lists the refusal of two such keys, but no answer was wrong here.
Cause: SimplifiedKeys.addKey refuses the pair without looking at its uses. In the case `redundant_cast`,
KeySyntax.listCastOperands counts a cast of an integer to its own type as a different construct.

CONTROL=1 selects the dimension `country`, and leaves out the cast.
"""

from collections import Counter

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

DIMENSION = f"CASE '{'country' if IS_CONTROL else 'region'}' WHEN 'region' THEN region ELSE country END"
STATEMENTS = {
    "selected_dimension": f"SELECT {DIMENSION}, region, count(*) FROM orders GROUP BY ROLLUP (1, 2)",
    "redundant_cast": f"SELECT {'amount' if IS_CONTROL else 'amount::bigint'} / 10, count(*) FROM orders GROUP BY ROLLUP (amount / 10, amount)",
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        (data / "orders").mkdir()
        pq.write_table(pa.table({"region": ["eu"], "country": ["de"], "amount": [25]}), data / "orders/a.parquet")
        postgres.execute("CREATE TABLE orders AS SELECT text 'eu' AS region, text 'de' AS country, bigint '25' AS amount")
        with Cluster(data, "--workers", "1") as cluster:
            for name, sql in STATEMENTS.items():
                expected = Counter(postgres.execute(sql).fetchall())
                try:
                    actual = Counter(cluster.run_query(sql))
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error}"
                if actual != expected:
                    violations.append(f"{name}: {actual=} {expected=}")
    return violations


run_check(find_violations)
