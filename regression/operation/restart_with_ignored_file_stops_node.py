"""`cluster restart` does not stop a node whose limits, views or security files have become invalid.

CONTROL=1 leaves the files valid.
"""

import contextlib
import subprocess

from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

FILE_NAMES = ("limits.json", "views/constant.sql", "security/users.json", "security/ca.crt", "security/node.key")


def find_violations() -> list[str]:
    with create_temp_directory() as directory, contextlib.ExitStack() as stack:
        (directory / "data").mkdir()
        (directory / "views").mkdir()
        (directory / "views/constant.sql").write_text("SELECT 1 AS value")
        (directory / "limits.json").write_text("{}")
        subprocess.run([SLUICE, "security", "init", "--security-directory", directory / "security"], capture_output=True, check=True)
        # The paths are relative to the working directory of `start`, which is not that of `restart`.
        with contextlib.chdir(directory):
            cluster = stack.enter_context(Cluster("data", "--workers", "0", "--memory", "256MB", "--tenant-limits", "limits.json",
                                                  "--views", "views", "--security-directory", "security"))
        nodes = cluster.list_nodes()
        for file_name in () if IS_CONTROL else FILE_NAMES:
            content = (directory / file_name).read_bytes()
            (directory / file_name).write_text("{,}")
            message = ""
            try:
                cluster.run_command("restart", "--node", "node-1")
            except RuntimeError as error:
                message = str(error)
            if cluster.list_nodes() != nodes:
                return [f"the node was stopped although file_name={file_name} is invalid"]
            if file_name.split("/")[0] not in message:
                return [f"message={message!r} does not locate file_name={file_name}"]
            (directory / file_name).write_bytes(content)
        cluster.run_command("restart", "--node", "node-1")
        return ["the node was not restarted with valid files"] if cluster.list_nodes() == nodes else []


run_check(find_violations)
