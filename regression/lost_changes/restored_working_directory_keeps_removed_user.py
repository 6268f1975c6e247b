"""A node follows its relative paths into a working directory that has been restored from a backup.

CONTROL=1 starts the cluster with absolute paths.
"""

import contextlib
import subprocess
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

TIMEOUT_SECONDS = 5
LIMITS_SQL = "SELECT version FROM system.configuration WHERE part = 'tenant_limits' AND node_id = 'coordinator-1'"


def run_security_command(directory: Path, *arguments: str) -> None:
    subprocess.run([SLUICE, "security", *arguments, "--security-directory", "secrets"], cwd=directory, check=True,
                   stdout=subprocess.DEVNULL)


def run_query(cluster: Cluster, user: str, password_file: Path, sql: str) -> list[tuple] | None:
    """Returns None if the password is refused."""
    try:
        with cluster.connect(user=user, password=password_file.read_text().strip(), sslmode="require") as connection:
            return connection.execute(sql).fetchall()
    except psycopg.OperationalError as error:
        if "password authentication failed" not in str(error):
            raise
        return None


def find_violations() -> list[str]:
    with create_temp_directory() as root, contextlib.ExitStack() as stack:
        directory = root / "service"
        (directory / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2], "amount": [10, 20]}), directory / "data/events/a.parquet")
        (directory / "limits.json").write_text("{}")
        (root / "acme.password").write_text("password-of-acme\n")
        run_security_command(directory, "init")
        run_security_command(directory, "set-user", "acme", "--tenant=1", f"--password-file={root}/acme.password")
        prefix = f"{directory}/" if IS_CONTROL else ""
        with contextlib.chdir(directory):
            cluster = stack.enter_context(Cluster("data", "--workers", "1", "--memory", "256MB", "--security-directory",
                                                  f"{prefix}secrets", "--tenant-limits", f"{prefix}limits.json"))

        def read_amounts() -> list[tuple] | None:
            return run_query(cluster, "acme", root / "acme.password", "SELECT amount FROM events")

        def read_limits_version() -> list[tuple] | None:
            return run_query(cluster, "sluice", directory / "secrets/sluice.password", LIMITS_SQL)

        assert read_amounts() == [(10,)]
        initial_version = read_limits_version()
        subprocess.run(["tar", "-cf", "backup.tar", "service"], cwd=root, check=True)
        directory.rename(root / "service.old")
        subprocess.run(["tar", "-xf", "backup.tar"], cwd=root, check=True)
        (directory / "limits.json").write_text('{"1": {"concurrency": 1}}')
        run_security_command(directory, "remove-user", "acme")
        violations = []
        if not wait_until(lambda: read_amounts() is None, TIMEOUT_SECONDS):
            violations.append(f"{TIMEOUT_SECONDS} s after remove-user: expected=28P01 actual={read_amounts()}")
        if not wait_until(lambda: read_limits_version() != initial_version, TIMEOUT_SECONDS):
            violations.append(f"tenant_limits still has version={initial_version}")
        return violations


run_check(find_violations)
