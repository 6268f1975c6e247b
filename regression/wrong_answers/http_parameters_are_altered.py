"""An HTTP parameter keeps its value, or the request gives an explicit error.

The parameters are a nested array for text[] and an unpaired surrogate. CONTROL=1 sends a flat array and a surrogate pair.
"""

import json

import duckdb
import requests
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

CASES = [("SELECT 'a' = ANY($1::text[])", ["a", "b"] if IS_CONTROL else [["a"], ["b"]], True),
         ("SELECT $1 = '?'", "\U0001f600" if IS_CONTROL else "\ud83d", False)]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        duckdb.execute(f"COPY (SELECT 1 AS tenant_id) TO '{data}/events/a.parquet'")
        with Cluster(data, "--workers", "0", "--memory", "256MB") as cluster:
            for sql, parameter, expected in CASES:
                response = requests.post(f"http://127.0.0.1:{cluster.http_port}/v1/query",
                                         json={"sql": sql, "parameters": [parameter]}, timeout=30)
                lines = [json.loads(line) for line in response.text.splitlines()]
                print(lines[-1])
                if lines[-1]["type"] == "end" and (actual := lines[1]["rows"][0][0]) != expected:
                    violations.append(f"{sql=} {parameter=}: {expected=} {actual=}")
    return violations


run_check(find_violations)
