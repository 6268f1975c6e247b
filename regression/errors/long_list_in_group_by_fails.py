"""An IN list of 10,000 or more literals that is repeated in GROUP BY, or in ORDER BY of a DISTINCT, is refused."""

import psycopg
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

LITERAL_COUNT = 9_999 if IS_CONTROL else 10_000
CONDITION = f"i IN ({','.join(str(2 * index) for index in range(LITERAL_COUNT))})"
STATEMENTS = {
    "SELECT {0}, count(*) FROM generate_series(1, 10) i GROUP BY {0} ORDER BY 1": [(False, 5), (True, 5)],
    "SELECT DISTINCT {0} FROM generate_series(1, 10) i ORDER BY {0}": [(False,), (True,)],
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, Cluster(data, "--workers", "0") as cluster:
        for template, expected in STATEMENTS.items():
            try:
                actual = cluster.run_query(template.format(CONDITION))
            except psycopg.Error as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
            if actual != expected:
                violations.append(f"{template}: actual={actual}, expected={expected}")
    return violations


run_check(find_violations)
