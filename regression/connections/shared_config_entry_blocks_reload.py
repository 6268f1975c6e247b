"""With --shared-config, a removed user loses access although the location has entries that cannot be listed or read.

CONTROL=1 creates no such entry.
"""

import os
import subprocess

import psycopg
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until


def find_violations() -> list[str]:
    with create_temp_directory() as data, create_temp_directory() as root:
        config = root / "config"
        options = ["--security-directory", str(root / "secrets"), "--shared-config", str(config)]

        def run_security_command(*arguments: str) -> str:
            return subprocess.run([SLUICE, "security", *arguments, *options], check=True, capture_output=True, text=True,
                                  stdin=subprocess.DEVNULL).stdout

        def is_refused() -> bool:
            try:
                cluster.connect(user="acme", password=password).close()
            except psycopg.OperationalError as error:
                return "authentication failed" in str(error)
            return False

        run_security_command("init")
        password = run_security_command("set-user", "acme", "--tenant", "2").split()[-1]
        with Cluster(data, "--workers", "0", *options) as cluster:
            assert not is_refused()
            if not IS_CONTROL:
                (config / "views").mkdir()
                (config / "loop").symlink_to("loop")
                (config / "views/parent").symlink_to("..")
                os.mkfifo(config / "views/fifo.sql")
            run_security_command("remove-user", "acme")
            return [] if wait_until(is_refused, 10) else ["user=acme can log in 10 s after its removal"]


run_check(find_violations)
