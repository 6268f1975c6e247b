"""R2, R30: a JSON function in LEFT JOIN LATERAL reads only the rows that an earlier inner join or IN has kept.

CONTROL=1 filters events by its own column.
"""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check, start_postgres

TABLES = {
    "events": (pa.table({"type_id": [1, 2], "payload": pa.array(['{"amount": 7}', "[1, 2]"], pa.json_())}), "type_id bigint, payload jsonb"),
    "types": (pa.table({"id": [1, 2], "name": ["order", "list"]}), "id bigint, name text"),
}
RECORD_JOIN = "LEFT JOIN LATERAL jsonb_to_record(payload) r (amount int) ON true"
ELEMENT_JOIN = "LEFT JOIN LATERAL jsonb_array_elements(payload) r (amount) ON true"
STATEMENTS = [
    (f"SELECT amount FROM events JOIN types ON id = type_id AND name = 'order' {RECORD_JOIN}",
     f"SELECT amount FROM events {RECORD_JOIN} WHERE type_id = 1"),
    (f"SELECT amount FROM events {RECORD_JOIN} WHERE type_id IN (SELECT id FROM types WHERE name = 'order')",
     f"SELECT amount FROM events {RECORD_JOIN} WHERE type_id IN (1, 3)"),
    (f"SELECT amount FROM events JOIN types ON id = type_id AND name = 'list' {ELEMENT_JOIN} ORDER BY 1",
     f"SELECT amount FROM events {ELEMENT_JOIN} WHERE type_id = 2 ORDER BY 1"),
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory, start_postgres() as postgres:
        for name, (table, columns) in TABLES.items():
            (data_directory / name).mkdir()
            pq.write_table(table, data_directory / name / "0.parquet")
            postgres.execute(f"CREATE TABLE {name} ({columns})")
            with postgres.cursor().copy(f"COPY {name} FROM STDIN") as copy:
                for row in table.to_pylist():
                    copy.write_row(list(row.values()))
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            for statement, control_statement in STATEMENTS:
                sql = control_statement if IS_CONTROL else statement
                expected = postgres.execute(sql).fetchall()
                try:
                    actual = connection.execute(sql).fetchall()
                except psycopg.Error as error:
                    actual = error.sqlstate
                if actual != expected:
                    violations.append(f"{sql}: {expected=} {actual=}")
    return violations


run_check(find_violations)
