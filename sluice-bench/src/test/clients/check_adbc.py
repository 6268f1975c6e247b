"""Checks the ADBC PostgreSQL driver, which reads results by binary COPY. The PG* variables name the server."""
import datetime

import adbc_driver_postgresql.dbapi

EXPECTED_VALUES: dict[str, object] = {
    "true": True, "7::int2": 7, "-1099511627776": -2**40, "0.5::float8": 0.5, "'é'": "é", "NULL::int": None,
    "'\\x00ff'::bytea": b"\0\xff", "12.50": "12.50", "ARRAY[1, NULL]": [1, None],
    "date '1969-12-31'": datetime.date(1969, 12, 31),
    "timestamp '2026-01-02 03:04:05.000006'": datetime.datetime(2026, 1, 2, 3, 4, 5, 6),
}

with adbc_driver_postgresql.dbapi.connect("postgresql://") as connection, connection.cursor() as cursor:
    for expression, expected in EXPECTED_VALUES.items():
        cursor.execute(f"SELECT {expression}")
        actual = cursor.fetchall()
        assert actual == [(expected,)], f"expression={expression}, expected={expected!r}, actual={actual!r}"
    cursor.execute("SELECT count(*), sum(event_id)::int8 FROM events")
    [(row_count, id_sum)] = cursor.fetchall()
    cursor.execute("SELECT * FROM events")
    table = cursor.fetch_arrow_table()
    assert (table.num_rows, sum(table["event_id"].to_pylist())) == (row_count, id_sum)
    cursor.execute("SELECT * FROM events WHERE false")
    assert cursor.fetch_arrow_table().num_rows == 0
    assert connection.adbc_get_table_schema("events") == table.schema
    # Versions from 1.0 on read the types with this predicate.
    cursor.execute("SELECT typreceive FROM pg_type WHERE (typreceive != 0 OR typsend != 0) AND typname = 'date'")
    assert cursor.fetchall() == [("date_recv",)]
    [catalog] = connection.adbc_get_objects(db_schema_filter="public", table_name_filter="events").read_all().to_pylist()
    [events] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert [column["column_name"] for column in events["table_columns"]] == table.column_names
