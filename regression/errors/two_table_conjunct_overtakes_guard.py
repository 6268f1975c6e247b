"""Checks that a conjunct of two tables that can fail runs after its guard, also across MATERIALIZED.

CONTROL=1 uses only valid text.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TABLES: dict[str, dict[str, list]] = {
    "events": {"tenant_id": [1, 2] * 50, "region": [1] * 100, "amount": ["5", "6" if IS_CONTROL else "n/a"] * 50},
    "limits": {"region": [1, 2, 3], "minimum": [1, 2, 3]},
    "tenants": {"tenant_id": [1, 2], "name": ["acme", "other"]},
}
JOIN = "events e JOIN limits l ON e.region = l.region"
STATEMENTS = {
    "scalar subquery": f"""SELECT count(*) FROM {JOIN}
        WHERE e.tenant_id = (SELECT min(tenant_id) FROM tenants) AND e.amount::bigint > l.minimum""",
    "join key": """SELECT count(*) FROM events e JOIN limits l ON e.amount::bigint = l.minimum + 4
        WHERE e.tenant_id = (SELECT tenant_id FROM tenants WHERE name = 'acme')""",
    "key of a left join": """SELECT count(e.region) FROM limits l LEFT JOIN events e
        ON e.tenant_id = (SELECT min(tenant_id) FROM tenants) AND e.amount::bigint = l.minimum + 4""",
    "derived table": """SELECT count(*) FROM limits l, (SELECT * FROM events
        WHERE tenant_id = (SELECT min(tenant_id) FROM tenants)) e WHERE e.amount::bigint = l.minimum + 4""",
    "narrowed left join": """SELECT count(*) FROM limits l LEFT JOIN events e ON e.region = l.region
        WHERE e.tenant_id = (SELECT min(tenant_id) FROM tenants) AND e.amount::bigint > l.minimum""",
    "copied test": """WITH selected AS MATERIALIZED (SELECT * FROM events
          WHERE tenant_id IN (SELECT min(tenant_id) FROM tenants))
        SELECT count(*) FROM (SELECT * FROM selected WHERE amount::bigint > 0) e JOIN limits l ON e.region = l.region
          AND l.region < 3""",
    "MATERIALIZED": f"""WITH selected AS MATERIALIZED (SELECT amount, minimum FROM {JOIN}
          WHERE e.tenant_id = (SELECT min(tenant_id) FROM tenants))
        SELECT count(*) FROM selected WHERE amount::bigint > minimum""",
    "MATERIALIZED left join": """WITH selected AS MATERIALIZED (SELECT amount, minimum
          FROM events e JOIN limits l ON e.region = l.region LEFT JOIN tenants t ON t.tenant_id = e.tenant_id + 1
          WHERE coalesce(t.name, '') = 'other')
        SELECT count(*) FROM selected WHERE amount::bigint > minimum""",
}


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data, start_postgres() as postgres:
        for name, columns in TABLES.items():
            (data / name).mkdir()
            pq.write_table(pa.table(columns), data / name / "a.parquet")
            types = [f"{key} {'text' if isinstance(values[0], str) else 'bigint'}" for key, values in columns.items()]
            postgres.execute(f"CREATE TABLE {name} ({', '.join(types)})")
            with postgres.cursor().copy(f"COPY {name} FROM STDIN") as copy:
                for row in zip(*columns.values()):
                    copy.write_row(row)
        with Cluster(data) as cluster, cluster.connect() as connection:
            connection.execute("SET statement_timeout = '10s'")
            for name, sql in STATEMENTS.items():
                expected = postgres.execute(sql).fetchall()
                actual: object
                try:
                    actual = connection.execute(sql).fetchall()
                except psycopg.Error as error:
                    actual = f"{error.sqlstate} {error.diag.message_primary}"
                if actual != expected:
                    violations.append(f"{name}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
