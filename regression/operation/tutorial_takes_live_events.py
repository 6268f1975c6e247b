"""The commands of the tutorial's section on ingestion lead from an empty directory to a tenant's rows.

CONTROL=1 changes nothing.
"""

import os
import re
import subprocess
from pathlib import Path

from harness import BASE_PORT, SLUICE, create_temp_directory, run_check

TUTORIAL = Path(__file__).resolve().parents[2] / "docs" / "tutorial.md"
EXPECTED_LINES = ['{"row_count":2,"duplicate":false}', "COPY 1", "login | | 1", "signup | pro | 1", "(2 rows)"]


def find_violations() -> list[str]:
    commands = re.search(r"Take live events\n.*?```sh\n(.*?)```", TUTORIAL.read_text(), re.DOTALL)[1]
    commands = commands.replace("bin/sluice", SLUICE).replace("5433", str(BASE_PORT)).replace("8080", str(BASE_PORT + 5))
    with create_temp_directory() as directory:
        environment = os.environ | {
            "SLUICE_STATE_DIRECTORY": f"{directory}/state", "SLUICE_PG_PORT": str(BASE_PORT), "SLUICE_HTTP_PORT": str(BASE_PORT + 5),
            "SLUICE_INTERNAL_PORT": str(BASE_PORT + 10), "SLUICE_WORKER_PORT": str(BASE_PORT + 15)}
        try:
            result = subprocess.run(["bash", "-e", "-c", commands], cwd=directory, env=environment, capture_output=True, text=True, check=False)
        finally:
            subprocess.run([SLUICE, "cluster", "stop"], env=environment, capture_output=True, check=False)
    lines = [" ".join(line.split()) for line in result.stdout.splitlines()]
    return [f"the output lacks {line!r}: {result.stdout}{result.stderr}" for line in EXPECTED_LINES if line not in lines]


run_check(find_violations)
