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


def connect_user(cluster: Cluster, user: str, password_file: Path) -> psycopg.Connection:
    return cluster.connect(user=user, password=password_file.read_text().strip(), sslmode="require")


def is_sign_in_refused(cluster: Cluster, user: str, password_file: Path) -> bool:
    """Sends no statement, because the removal of a user also ends a session that has just signed in."""
    try:
        connect_user(cluster, user, password_file).close()
    except psycopg.OperationalError as error:
        if "was removed or changed" in str(error):
            return False  # The node read the removal during this sign-in. The next one must get 28P01.
        if "password authentication failed" not in str(error):
            raise
        return True
    return False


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

        def read_limits_version() -> list[tuple]:
            with connect_user(cluster, "sluice", directory / "secrets/sluice.password") as connection:
                return connection.execute(LIMITS_SQL).fetchall()

        with connect_user(cluster, "acme", root / "acme.password") as connection:
            assert connection.execute("SELECT amount FROM events").fetchall() == [(10,)]
        initial_version = read_limits_version()
        subprocess.run(["tar", "-cf", "backup.tar", "service"], cwd=root, check=True)
        directory.rename(root / "service.old")
        subprocess.run(["tar", "-xf", "backup.tar"], cwd=root, check=True)
        (directory / "limits.json").write_text('{"1": {"concurrency": 1}}')
        run_security_command(directory, "remove-user", "acme")
        violations = []
        if not wait_until(lambda: is_sign_in_refused(cluster, "acme", root / "acme.password"), TIMEOUT_SECONDS):
            violations.append(f"{TIMEOUT_SECONDS} s after remove-user: expected=28P01, but user=acme signs in")
        if not wait_until(lambda: read_limits_version() != initial_version, TIMEOUT_SECONDS):
            violations.append(f"tenant_limits still has version={initial_version}")
        return violations


run_check(find_violations)
