"""R2: a struct field or a JSON key of 200,000 characters can be read, and a node retains no long keys.

CONTROL=1 uses a short name.
"""

import http.client
import json

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

NAME = "a" * (1 if IS_CONTROL else 200_000)
KEY_LENGTH = 1 if IS_CONTROL else 45_000
KEY_COUNT = 4_000
STATEMENTS = {
    "struct_field": (f"SELECT item.{NAME} FROM items", 1),
    "whole_struct": (f"SELECT item::jsonb ->> '{NAME}' FROM items", "1"),
    "built_key": (f"SELECT jsonb_build_object('{NAME}', 'é') ->> '{NAME}'", "é"),
    # These keys would fill the worker's heap.
    "distinct_keys": (f"""SELECT count(('{{"' || number || repeat('a', {KEY_LENGTH}) || '": 1}}')::jsonb)
        FROM generate_series(1, {KEY_COUNT}) number""", KEY_COUNT),
}


def send_unknown_fields(http_port: int) -> list[str]:
    """Sends requests whose keys would together fill the coordinator's heap."""
    for index in range(KEY_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", http_port, timeout=60)
        try:
            body = json.dumps({"sql": "SELECT 1", f"{index}{'a' * KEY_LENGTH}": 1})
            connection.request("POST", "/v1/query", body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            response.read()
            if response.status != 400:
                return [f"request {index=}: status={response.status}"]
        except OSError as error:
            return [f"request {index=}: {error!r}"]
        finally:
            connection.close()
    return []


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory:
        (data_directory / "items").mkdir()
        pq.write_table(pa.table({"item": [{NAME: 1, "other": 2}]}), data_directory / "items" / "0.parquet")
        with Cluster(data_directory, "--workers", "1", "--memory", "256MB") as cluster:
            for name, (sql, expected) in STATEMENTS.items():
                try:
                    actual = cluster.run_query(sql)[0][0]
                except psycopg.Error as error:
                    actual = f"sqlstate={error.sqlstate}"
                if actual != expected:
                    violations.append(f"{name}: {expected=} {actual=}")
            violations += send_unknown_fields(cluster.http_port)
    return violations


run_check(find_violations)
