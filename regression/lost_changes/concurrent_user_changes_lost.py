"""Checks that every change of concurrent `security set-user` and `remove-user` processes takes effect on a running node.

CONTROL=1 runs the same commands sequentially.
"""

import subprocess
import time

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

USER_COUNT = 4
ROUND_COUNT = 3


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data" / "events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2]}), root / "data" / "events" / "a.parquet")
        secrets = str(root / "secrets")

        def start_command(*arguments: str) -> subprocess.Popen:
            process = subprocess.Popen([SLUICE, "security", *arguments, "--security-directory", secrets],
                                       stdout=subprocess.PIPE, text=True)
            if IS_CONTROL:
                process.wait()
            return process

        def run_command(*arguments: str) -> str:
            return subprocess.check_output([SLUICE, "security", *arguments, "--security-directory", secrets], text=True).strip()

        run_command("init")
        with Cluster(root / "data", "--workers", "0", "--memory", "256MB", "--security-directory", secrets) as cluster:
            def can_log_in(user: str, password: str) -> bool:
                try:
                    with cluster.connect(user=user, password=password, sslmode="require") as connection:
                        return connection.execute("SELECT count(*) FROM events").fetchall() == [(1,)]
                except psycopg.OperationalError:
                    return False

            violations = []
            for round_index in range(ROUND_COUNT):
                old_name = f"old_{round_index}"
                old_password = run_command("set-user", old_name, "--tenant", "1")
                new_names = [f"new_{round_index}_{index}" for index in range(USER_COUNT)]
                additions = {name: start_command("set-user", name, "--tenant", "1") for name in new_names}
                removal = start_command("remove-user", old_name)
                passwords = {name: process.communicate()[0].strip() for name, process in additions.items()}
                removal.communicate()
                time.sleep(2.5)
                if removal.returncode == 0 and can_log_in(old_name, old_password):
                    violations.append(f"remove-user {old_name} exited with 0, but the user still logs in and reads rows")
                violations += [f"set-user {name} exited with 0, but its password is refused"
                               for name, process in additions.items()
                               if process.returncode == 0 and not can_log_in(name, passwords[name])]
            return violations


run_check(find_violations)
