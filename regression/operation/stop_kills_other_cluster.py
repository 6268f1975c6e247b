"""`cluster stop` and `cluster status` ignore the node of another cluster that was started at the same path.

That cluster's directory has moved to another file system, or it is in a mount namespace and its log was compressed.
CONTROL=1 keeps its log linked.
"""

import json
import os
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import BASE_PORT, IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check, wait_until

OPTIONS = ["--workers", "0", "--memory", "128MB"]


def is_node_running(pid: int) -> bool:
    try:
        return b"sluice.pid.file" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def start_first_cluster(root: Path, trigger: str, state: Path) -> int:
    first = Cluster(root / "data", *OPTIONS, base_port=BASE_PORT + 50)
    first.state_directory.rmdir()
    first.state_directory = state
    if trigger == "moved":
        first.run_command("start", *first.options)
        pid = first.list_nodes()[0]["pid"]
        if IS_CONTROL:
            state.rename(root / "moved")
        else:
            shutil.copytree(state, root / "moved")
            shutil.rmtree(state)
        return pid
    log = state / "node-1" / "node.log"
    commands = [["mount", "-t", "tmpfs", "-o", "size=256m", "none", state],
                [SLUICE, "cluster", "start", "--state-directory", state, *first.options],
                ["mv", log, f"{log}.1"], ["touch", log], ["true" if IS_CONTROL else "gzip", f"{log}.1"]]
    script = " && ".join(shlex.join(map(str, command)) + " >&2" for command in commands)
    script += " && " + shlex.join([SLUICE, "cluster", "status", "--json", "--state-directory", str(state)])
    result = subprocess.run(["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"]), "sh", "-c", script],
                            capture_output=True, text=True, check=True)
    return json.loads(result.stdout)[0]["pid"]


def check_stop(root: Path, trigger: str) -> list[str]:
    violations = []
    second = Cluster(root / "data", *OPTIONS)
    first_pid = start_first_cluster(root, trigger, second.state_directory)
    try:
        with second:
            second_pid = second.list_nodes()[0]["pid"]
            if trigger == "moved":
                os.kill(second_pid, signal.SIGKILL)
                wait_until(lambda: not is_node_running(second_pid), 10)
                if second.list_nodes()[0]["running"]:
                    violations.append(f"trigger={trigger}: status reports running=true for the dead pid={second_pid}")
            if not is_node_running(first_pid):
                raise RuntimeError(f"first_pid={first_pid} ended before cluster stop")
        if not is_node_running(first_pid):
            violations.append(f"trigger={trigger}: cluster stop ended pid={first_pid} of the other cluster")
        return violations
    finally:
        if is_node_running(first_pid):
            os.kill(first_pid, signal.SIGTERM)
            wait_until(lambda: not is_node_running(first_pid), 30)


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        (root / "data" / "events").mkdir(parents=True)
        pq.write_table(pa.table({"tenant_id": [1]}), root / "data" / "events" / "0.parquet")
        return check_stop(root, "moved") + check_stop(root, "namespace")


run_check(find_violations)
