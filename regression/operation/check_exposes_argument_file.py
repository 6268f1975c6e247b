"""`cluster restart` puts no property of a private JVM argument file on a command line, which every user can read.

CONTROL=1 runs `cluster status` instead.
"""

import contextlib
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

OPTION = "-Dhttp.proxyPassword=example-password"


def has_exposing_child(pid: int) -> bool:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            if any(OPTION in Path(f"/proc/{child}/cmdline").read_text() for child in path.read_text().split()):
                return True
    return False


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data/events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1, 2]}), root / "data/events/a.parquet")
        (root / "jvm.args").touch(mode=0o600)
        (root / "jvm.args").write_text(OPTION + "\n")
        with Cluster(root / "data", "--workers", "1", "--memory", "256MB", f"--java-options=@{root}/jvm.args") as cluster:
            arguments = ["status"] if IS_CONTROL else ["restart", "--node", "coordinator-1"]
            is_exposed = False
            with subprocess.Popen([SLUICE, "cluster", *arguments, "--state-directory", cluster.state_directory], env=cluster.env) as process:
                while process.poll() is None:
                    is_exposed |= has_exposing_child(process.pid)
                    time.sleep(0.02)
            assert process.returncode == 0
            return [f"a child process of the command had the argument {OPTION}"] if is_exposed else []


run_check(find_violations)
