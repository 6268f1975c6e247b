"""The procedure of docs/security.md for replacing certificates leaves a directory with which `sluice query` works.

The script copies the files that the procedure names. CONTROL=1 copies users.json and sluice.password.
"""

import re
import shutil
import subprocess
from pathlib import Path

from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    manual = (Path(__file__).parents[2] / "docs" / "security.md").read_text()
    procedure = re.search(r"A rotation keeps the host names.*?\n\n", manual, re.DOTALL)[0]
    with create_temp_directory() as root:
        (root / "data").mkdir()
        for name in ("old", "new"):
            subprocess.run([SLUICE, "security", "init", "--security-directory", root / name], check=True)
        for name in ("users.json", "sluice.password"):
            if IS_CONTROL or f"`{name}`" in procedure:
                shutil.copy(root / "old" / name, root / "new")
        with Cluster(root / "data", "--workers", "0", "--memory", "128MB", "--security-directory", str(root / "new")) as cluster:
            result = subprocess.run([SLUICE, "query", "--security-directory", root / "new", "--http-port", str(cluster.http_port), "SELECT 1"],
                                    capture_output=True, text=True, check=False)
    return [f"sluice query exited with {result.returncode}: {result.stderr.strip()}"] if result.returncode else []


run_check(find_violations)
