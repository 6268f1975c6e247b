"""A user whom an edit removes from users.json cannot sign in, even if the edit leaves a syntax error.

CONTROL=1 leaves the file valid.
"""

import json
import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SecureCluster, create_temp_directory, run_check, wait_until

STATUS_QUERY = "SELECT version, error_message FROM system.configuration WHERE part = 'users'"


def can_sign_in(cluster: SecureCluster, password: str) -> bool:
    try:
        cluster.connect(user="acme", password=password).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error), error
        return False
    return True


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1]}), data / "events/a.parquet")
        with SecureCluster(data, "--workers", "0", "--memory", "256MB") as cluster:
            file = cluster.security_directory / "users.json"
            initial_status = cluster.run_query(STATUS_QUERY)
            command = [cluster.sluice, "security", "set-user", "acme", "--security-directory", cluster.security_directory]
            password = subprocess.check_output(command, text=True).strip()
            assert wait_until(lambda: cluster.run_query(STATUS_QUERY) != initial_status, 60), "the user was not loaded"
            assert can_sign_in(cluster, password)

            previous_status = cluster.run_query(STATUS_QUERY)
            users = json.loads(file.read_text())
            del users["acme"]
            file.with_suffix(".edited").write_text(json.dumps(users) + ("" if IS_CONTROL else ","))
            file.with_suffix(".edited").rename(file)
            assert wait_until(lambda: cluster.run_query(STATUS_QUERY) != previous_status, 60), "the edit was not noticed"
            return ["the removed user still signs in"] if can_sign_in(cluster, password) else []


run_check(find_violations)
