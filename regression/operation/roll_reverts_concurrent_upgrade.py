"""Fails if this bug returns: a `cluster roll` that starts during an upgrade waits for its end, and then puts workers back on the previous release.

Trigger: a cluster of a copy of this release is upgraded. During the first half, `cluster roll` starts, as from a scheduled job.
One JVM option shortens the warm-up, and the roll has --ready-timeout 30s to keep the script short.
Expected: the commands wait for each other or the roll is refused, and after an upgrade that exits with 0 all nodes stay on this release.
CONTROL=1 starts the roll after the upgrade has ended.
"""

import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

OPTIONS = ("--coordinators", "2", "--threads", "1", "--memory", "256MB", "--java-options=-XX:TieredStopAtLevel=1")


def read_class_path(node: dict) -> str:
    arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
    return arguments[arguments.index("-cp") + 1]


def copy_release(directory: Path) -> str:
    """Returns the program of the same build with another class path."""
    home = Path(SLUICE).parent.parent
    shutil.copytree(home / "bin", directory / "bin")
    shutil.copytree(home / "lib" if (home / "lib").exists() else home / ".sluice/latest-build/lib", directory / "lib")
    return str(directory / "bin/sluice")


def find_violations() -> list[str]:
    with create_temp_directory() as data:
        (data / "events").mkdir()
        pq.write_table(pa.table({"tenant_id": [1, 2]}), data / "events/a.parquet")
        with Cluster(data, *OPTIONS, sluice=copy_release(data / "_release")) as cluster:
            cluster.sluice, previous_path = SLUICE, read_class_path(cluster.list_nodes()[0])
            state_option = f"--state-directory={cluster.state_directory}"
            with subprocess.Popen([SLUICE, "cluster", "upgrade", state_option], stdout=subprocess.PIPE, text=True) as upgrade:
                assert any("first half: restarting coordinator" in line for line in upgrade.stdout), "the upgrade ended early"
                if IS_CONTROL:
                    upgrade.communicate()
                subprocess.run([SLUICE, "cluster", "roll", state_option, "--ready-timeout", "30s"], timeout=300, check=False)
                assert upgrade.wait(timeout=300) == 0, "the upgrade failed"
            reverted_ids = [node["node_id"] for node in cluster.list_nodes() if read_class_path(node) == previous_path]
            return [f"the upgrade exited with 0, and {reverted_ids} run the previous release again"] if reverted_ids else []


run_check(find_violations)
