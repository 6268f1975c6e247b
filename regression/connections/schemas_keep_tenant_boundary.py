"""Locations are served as schemas, with joins, views and search_path, and each keeps the tenant's restriction."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import SecureCluster, create_temp_directory, run_check

TABLES = {
    "main/orders": {"tenant_id": [1, 2], "amount": [1, 2]},
    "main/rates": {"rate": [5]},
    "main/sales.secrets": {"rate": [6]},
    "sales/orders": {"tenant_id": [1, 2], "amount": [10, 20]},
    "sales/rates": {"rate": [7]},
    "sales/secrets": {"rate": [8]},
}
TOTAL = "SELECT sum(amount) FROM orders"
# Each statement has its only value, its SQLSTATE, or None if it has no result.
STEPS = [
    (TOTAL, 3),
    ("SELECT sum(sales.orders.amount) FROM sluice.sales.orders", 30),
    ("SELECT sum(p.amount * s.amount) FROM orders p JOIN sales.orders s USING (tenant_id)", 50),
    ("SELECT (SELECT max(public.orders.amount) FROM sales.orders) FROM public.orders", "42P01"),
    ("SELECT * FROM sales.total", 30),
    ("SELECT rate FROM sales.secrets", 8),
    ('SELECT rate FROM "sales.secrets"', "42P01"),
    ("SELECT rate FROM secrets", "42P01"),
    ("SELECT 'sales.orders'::regclass::text", "sales.orders"),
    ("SET search_path = missing, sales, public", None),
    (TOTAL, 30),
    ("SELECT * FROM public.total", 3),
    ("SELECT current_schemas(true)", ["pg_catalog", "sales", "public"]),
    ("SELECT 'sales.orders'::regclass::text", "orders"),
    ("SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace "
     "WHERE relname = 'orders' AND pg_table_is_visible(c.oid)", "sales"),
    ("SET sluice.tenant = 2", None),
    (TOTAL, 20),
    ("SELECT * FROM total", 20),
    ("SELECT rate FROM rates", 7),
    ("SELECT rate FROM public.rates", "42501"),
    ("SELECT rate FROM secrets", "42501"),
    ("SELECT string_agg(table_name, ',' ORDER BY table_name) FROM information_schema.tables WHERE table_schema = 'sales'",
     "orders,rates,total"),
    ("SET search_path = ''", None),
    (TOTAL, "42P01"),
    ("SELECT current_schema() IS NULL", True),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as directory:
        for name, columns in TABLES.items():
            (directory / name).mkdir(parents=True)
            pq.write_table(pa.table(columns), directory / name / "part.parquet")
        for name in ("total", "sales.total"):
            (directory / f"{name}.sql").write_text(TOTAL)
        with (SecureCluster(directory / "main", "--schemas", f"sales={directory}/sales", "--views", str(directory),
                      "--shared-tables", "sales.rates") as cluster, cluster.connect() as connection):
            for sql, expected in STEPS:
                try:
                    cursor = connection.execute(sql)
                    actual = cursor.fetchall()[0][0] if cursor.description else None
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: expected={expected} actual={actual}")
    return violations


run_check(find_violations)
