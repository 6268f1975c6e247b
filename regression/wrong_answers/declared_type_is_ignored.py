"""A parameter of type bpchar, and a cast of a column to plain numeric in VALUES, give PostgreSQL 18's values.

CONTROL=1 leaves out the trailing space, and moves the cast to a select list.
"""

from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

BPCHAR_OID = 1042
COMPARISON_SQL = b"SELECT $1 = 'a'" if IS_CONTROL else b"SELECT $1 = 'a '"
JOIN_SQL = f"""SELECT k::text FROM (SELECT 7::numeric(10, 2) AS amount) p, LATERAL (SELECT k FROM (VALUES (7)) a (k)
    JOIN ({"SELECT" if IS_CONTROL else "VALUES"} (amount::numeric)) b (k) USING (k)) t"""


def find_violations() -> list[str]:
    violations = []
    with (create_temp_directory() as data, Cluster(data, "--workers", "1", "--memory", "512MB") as cluster,
          cluster.connect() as connection):
        if (actual := connection.pgconn.exec_params(COMPARISON_SQL, [b"a"], [BPCHAR_OID]).get_value(0, 0)) != b"t":
            violations.append(f"bpchar_parameter: expected=b't' actual={actual}")
        if (actual := connection.execute(JOIN_SQL).fetchall()[0][0]) != "7.00":
            violations.append(f"merged_column: expected=7.00 actual={actual}")
    return violations


run_check(find_violations)
