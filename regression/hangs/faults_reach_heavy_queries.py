"""`bench faults` finds no violation on files that do not change, so that heavy queries last until a fault reaches them.

It needs root or user namespaces. CONTROL=1 injects no fault.
"""

import subprocess

from harness import IS_CONTROL, SLUICE, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as root:
        subprocess.run([SLUICE, "bench", "generate", "--rows=200000", f"--output={root / 'data'}"], check=True)
        result = subprocess.run(
            [SLUICE, "bench", "faults", f"--data={root / 'data'}", f"--state-directory={root / 'state'}", "--no-changing-files",
             "--workers=3", "--node-option=--rows-per-partition=20000", f"--faults={0 if IS_CONTROL else 8}", "--interval=2",
             "--max-outage=12", "--warmup=2", "--duration=1", "--clients=4", "--rate=10", "--bindings=2", "--long-query=3",
             "--cancel-clients=0", "--timeout=120", "--duckdb-threads=2"], stdout=subprocess.PIPE, text=True, check=False)
        print(result.stdout)
        return [f"bench faults exited with {result.returncode}"] if result.returncode else []


run_check(find_violations)
