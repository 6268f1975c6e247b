"""`cluster stop` ends the nodes after their state directory was restored from an older backup, in place or with new
files, renamed, or mounted read-only.

The script runs in a mount namespace of its own. CONTROL=1 leaves the directory as it is.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe("unshare", ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), sys.executable, __file__],
               {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


def is_node_running(pid: int) -> bool:
    try:
        return b"sluice.pid.file" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def check_stop(root: Path, trigger: str) -> list[str]:
    with Cluster(root / "data", "--workers", "0", "--memory", "128MB") as cluster:
        state, other = cluster.state_directory, cluster.state_directory.with_suffix(".other")
        if trigger in ("restored", "replaced"):
            shutil.copytree(state, other)
            cluster.run_command("restart", "--node", "node-1")
        pid = cluster.list_nodes()[0]["pid"]
        try:
            if trigger == "restored":
                shutil.copytree(other, state, dirs_exist_ok=True)
            elif trigger == "replaced":
                shutil.rmtree(state)
                shutil.copytree(other, state)
            elif trigger == "renamed":
                state = state.rename(other)
            elif trigger == "read-only":
                subprocess.run(["mount", "--bind", "-o", "ro", str(state), str(state)], check=True)
            result = subprocess.run([SLUICE, "cluster", "stop", "--state-directory", str(state)], capture_output=True, text=True, check=False)
            is_violation = is_node_running(pid) or result.returncode != 0
            return [f"trigger={trigger}: stop exited with {result.returncode}, is_running={is_node_running(pid)} {result.stderr[:200]}"] * is_violation
        finally:
            if is_node_running(pid):
                os.kill(pid, signal.SIGTERM)
                wait_until(lambda: not is_node_running(pid), 30)
            if trigger == "read-only":
                subprocess.run(["umount", "--lazy", str(state)], check=True)
            shutil.rmtree(other, ignore_errors=True)


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data" / "events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1]}), root / "data" / "events" / "0.parquet")
        return [violation for trigger in (["none"] if IS_CONTROL else ["restored", "replaced", "renamed", "read-only"]) for violation in check_stop(root, trigger)]


run_check(find_violations)
