"""Fails if this bug returns: the catalogs list each `json` column of a view as `jsonb`, although its rows are `json`.

Trigger: default settings, and a view that selects a struct, a map or a `json` expression such as json_build_object.
Expected: pg_attribute and information_schema.columns have the type of the result column, as they do for the table.
CONTROL=1 checks the table instead of the view.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

RELATION_NAME = "events" if IS_CONTROL else "recent_events"


def find_violations() -> list[str]:
    with create_temp_directory() as directory:
        (directory / "data/events").mkdir(parents=True)
        (directory / "views").mkdir()
        columns = {"device": [{"name": "phone"}], "tags": pa.array([[("plan", "free")]], pa.map_(pa.string(), pa.string()))}
        pq.write_table(pa.table(columns), directory / "data/events/part.parquet")
        (directory / "views/recent_events.sql").write_text("SELECT device, tags, json_build_object('a', 1) AS summary FROM events")
        with (Cluster(directory / "data", "--workers", "1", "--memory", "256MB", "--views", str(directory / "views")) as cluster,
              cluster.connect() as connection):
            catalog_types = dict(connection.execute(
                "SELECT attname, format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = %s::regclass ORDER BY attnum", [RELATION_NAME]).fetchall())
            violations = [f"{RELATION_NAME}.{column.name}: catalog_type={catalog_types[column.name]} result_type={column.type_display}"
                          for column in connection.execute(f"SELECT * FROM {RELATION_NAME}").description
                          if catalog_types[column.name] != column.type_display]
            try:
                with connection.cursor().copy(f"COPY {RELATION_NAME} TO STDOUT (FORMAT binary)") as copy:
                    copy.set_types(list(catalog_types.values()))
                    list(copy.rows())
            except psycopg.DataError as error:
                violations.append(f"a binary COPY with the catalog's types fails: {error}")
            return violations


run_check(find_violations)
