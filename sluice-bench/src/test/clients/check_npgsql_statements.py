"""Sends the kinds of statements with which Npgsql connects and Power BI navigates. The PG* variables name the server."""
import psycopg

TYPES_QUERY = """
    SELECT n.nspname, t.oid, t.typname, t.kind, t.typnotnull, element.oid
    FROM (SELECT pg_type.*, relkind, CASE proname WHEN 'array_recv' THEN 'a' ELSE typtype END AS kind,
                 CASE WHEN proname = 'array_recv' THEN typelem WHEN typtype = 'r' THEN rngsubtype
                      WHEN typtype = 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = pg_type.oid)
                      WHEN typtype = 'd' THEN typbasetype END AS element_oid
          FROM pg_type LEFT JOIN pg_proc ON pg_proc.oid = typreceive LEFT JOIN pg_class ON pg_class.oid = typrelid
            LEFT JOIN pg_range ON rngtypid = pg_type.oid) t
      JOIN pg_namespace n ON n.oid = t.typnamespace LEFT JOIN pg_type element ON element.oid = t.element_oid
    WHERE t.kind IN ('a', 'b', 'd', 'e', 'm', 'r') OR t.relkind = 'c'
    ORDER BY t.kind = 'a'"""
EMPTY_QUERIES = [
    """SELECT t.oid, attname, atttypid FROM pg_type t JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = typrelid
       WHERE typtype = 'c' AND relkind = 'c' AND attnum > 0 AND NOT attisdropped ORDER BY t.oid, attnum""",
    "SELECT t.oid, enumlabel FROM pg_enum JOIN pg_type t ON t.oid = enumtypid ORDER BY oid, enumsortorder",
    """SELECT referenced.COLUMN_NAME, referencing.ORDINAL_POSITION, r.CONSTRAINT_SCHEMA || '_' || r.CONSTRAINT_NAME
       FROM (SELECT DISTINCT constraint_schema, constraint_name, unique_constraint_name FROM INFORMATION_SCHEMA.REFERENTIAL_CONSTRAINTS) r
         JOIN INFORMATION_SCHEMA.KEY_COLUMN_USAGE referencing USING (constraint_schema, constraint_name)
         JOIN INFORMATION_SCHEMA.KEY_COLUMN_USAGE referenced ON referenced.CONSTRAINT_NAME = r.UNIQUE_CONSTRAINT_NAME""",
    """SELECT COLUMN_NAME FROM INFORMATION_SCHEMA.TABLE_CONSTRAINTS JOIN INFORMATION_SCHEMA.KEY_COLUMN_USAGE
       USING (constraint_name, table_schema, table_name) WHERE TABLE_NAME = 'events' AND CONSTRAINT_TYPE IN ('PRIMARY KEY', 'UNIQUE')""",
]
POOL_RESET = ["SET SESSION AUTHORIZATION DEFAULT", "RESET ALL", "CLOSE ALL", "UNLISTEN *", "SELECT pg_advisory_unlock_all()",
              "DISCARD SEQUENCES", "DISCARD TEMP"]

with psycopg.connect(autocommit=True) as connection:
    # Npgsql sends its batches with one Sync.
    with connection.pipeline():
        version, types, *others = [connection.execute(sql) for sql in ["SELECT version()", TYPES_QUERY, *EMPTY_QUERIES]]
    assert version.fetchall()[0][0].startswith("PostgreSQL ")
    assert not any(cursor.fetchall() for cursor in others)
    type_names: dict[int, str] = {}
    for _, oid, name, kind, _, element_oid in types:
        type_names[oid] = f"{type_names[element_oid]}[]" if kind == "a" else name
    assert type_names[1007] == "int4[]", type_names

    assert connection.execute("SELECT character_set_name FROM INFORMATION_SCHEMA.character_sets").fetchall() == [("UTF8",)]
    assert ("public", "events", "BASE TABLE") in connection.execute("""
        SELECT TABLE_SCHEMA, TABLE_NAME, TABLE_TYPE FROM INFORMATION_SCHEMA.tables
        WHERE TABLE_SCHEMA NOT IN ('information_schema', 'pg_catalog')""", binary=True).fetchall()
    names = [name for name, _ in connection.execute("""
        SELECT COLUMN_NAME, IS_NULLABLE FROM INFORMATION_SCHEMA.columns
        WHERE TABLE_SCHEMA = 'public' AND TABLE_NAME = 'events' ORDER BY TABLE_SCHEMA, TABLE_NAME, ORDINAL_POSITION""", binary=True)]
    items = ", ".join(f'"$Table"."{name}" AS "{name}"' for name in names)
    preview = connection.execute(f'SELECT {items} FROM "public"."events" "$Table" LIMIT 4096', binary=True)
    assert all(column.type_code in type_names for column in preview.description or [])
    assert len(preview.fetchall()) == 4096

    connection.execute("SET statement_timeout = '1h'")
    with connection.pipeline():
        for sql in POOL_RESET:
            connection.execute(sql)
    assert connection.execute("SHOW statement_timeout").fetchall() == [("0",)]
