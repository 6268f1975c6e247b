"""Checks psqlODBC, and statements like those of Npgsql, against the dashboard tables. The PG* variables name the server."""
import os

import pyodbc

address = f"Server={os.environ['PGHOST']};Port={os.environ['PGPORT']};SSLmode={os.environ.get('PGSSLMODE', 'disable')}"
cursor = pyodbc.connect(f"Driver=PostgreSQL Unicode;{address};Database=sluice;Uid=sluice").cursor()
assert "events" in [row.table_name for row in cursor.tables(schema="public")]
assert {row.column_name: row.type_name for row in cursor.columns(table="events")}["event_time"] == "timestamp"
tenant, row_count = cursor.execute("SELECT tenant_id, count(*) FROM events GROUP BY 1 LIMIT 1").fetchone()
assert cursor.execute("SELECT count(*) FROM events WHERE tenant_id = ?", tenant).fetchval() == row_count

sql = "SELECT proname FROM pg_type t LEFT JOIN pg_proc p ON p.oid = t.typreceive WHERE typname = '_int4'"
assert cursor.execute(sql).fetchval() == "array_recv"
assert cursor.execute("SELECT character_set_name FROM information_schema.character_sets").fetchval() == "UTF8"
cursor.execute("SET SESSION AUTHORIZATION DEFAULT")
