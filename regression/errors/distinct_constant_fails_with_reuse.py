"""DISTINCT of a constant has the same result once its state is cached. CONTROL=1 turns reuse off."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ROW_COUNT = 100_000
EXECUTION_COUNT = 12
STATEMENTS = [
    "SELECT count(DISTINCT 1), count(*) FROM events WHERE tenant_id = 1",
    "SELECT sum(DISTINCT 1), count(id) FROM events WHERE tenant_id = 1",
]


def find_violations() -> list[str]:
    violations = []
    with create_temp_directory() as data_directory:
        (data_directory / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1] * ROW_COUNT, "id": range(ROW_COUNT)}), data_directory / "events" / "0.parquet")
        with Cluster(data_directory, "--workers", "1") as cluster, cluster.connect() as connection:
            if IS_CONTROL:
                connection.execute("SET sluice.reuse_partial_results = off")
            for statement in STATEMENTS:
                failures = {}
                for execution_index in range(EXECUTION_COUNT):
                    try:
                        rows = connection.execute(statement).fetchall()
                        if rows != [(1, ROW_COUNT)]:
                            failures[execution_index] = f"rows={rows}"
                    except psycopg.Error as error:
                        failures[execution_index] = f"sqlstate={error.sqlstate}: {error}"
                if failures:
                    violations.append(f"{statement}: executions {list(failures)} failed; first: {next(iter(failures.values()))}")
    return violations


run_check(find_violations)
