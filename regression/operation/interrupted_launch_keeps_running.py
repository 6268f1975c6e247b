"""SIGINT to the process group of `cluster start`, which a terminal sends for Ctrl+C, stops the command.

The command leads its process group, as in an interactive shell, and then runs in the group of a shell script.
CONTROL=1 creates no group, and signals the process.
"""

import os
import signal
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

COMMAND_PREFIXES = [[]] if IS_CONTROL else [[], ["bash", "-c", '"$@"; exit', "bash"]]


def interrupt_launch(data: Path, command_prefix: list[str]) -> list[str]:
    cluster = Cluster(data, "--workers", "1", "--memory", "256MB")
    command = [*command_prefix, SLUICE, "cluster", "start", "--state-directory", str(cluster.state_directory), *cluster.options]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=None if IS_CONTROL else 0)
    try:
        if not wait_until((cluster.state_directory / "coordinator-1").exists, 60):
            raise TimeoutError("cluster start created no directory for coordinator-1")
        (os.kill if IS_CONTROL else os.killpg)(process.pid, signal.SIGINT)
        # The pipe stays open until every process of the command has exited.
        output, _ = process.communicate(timeout=120)
    finally:
        cluster.__exit__()
    # The command prints the coordinator's address once all nodes are ready.
    if str(cluster.pg_port) in output or process.returncode == 0:
        return [f"cluster start ran to completion after SIGINT; {command_prefix=} exit_status={process.returncode}"]
    return []


def find_violations() -> list[str]:
    # A shell starts background jobs with SIGINT ignored, and the command would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2]}), data / "events" / "0.parquet")
        return [violation for prefix in COMMAND_PREFIXES for violation in interrupt_launch(data, prefix)]


run_check(find_violations)
