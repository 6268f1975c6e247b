"""`bench production` generates its data, runs every phase with correct answers, and leaves no node or disk tier."""

import os
import re
import subprocess

from harness import SLUICE, create_temp_directory, run_check


def find_violations() -> list[str]:
    cores = os.sched_getaffinity(0)
    core_range = f"{min(cores)}-{max(cores)}"
    with create_temp_directory() as directory:
        result = subprocess.run(
            [SLUICE, "bench", "production", f"--data={directory}/data", f"--output={directory}/output", "--rows=100000",
             f"--engine-cores={core_range}", f"--client-cores={core_range}", "--workers=2", "--memory-mb=256",
             "--clients=4", "--warmup=0", "--duration=6", "--record-share=1", "--check-limit=20"],
            capture_output=True, text=True, check=False)
        print(result.stdout, result.stderr)
        violations = [f"exit_status={result.returncode}"] if result.returncode != 0 else []
        violations += [f"no figures of {phase=}" for phase in ["COLD", "LIGHT", "HEAVY", "MIXED", "DUCKDB"]
                       if not re.search(rf"(?m)^{phase}( +[\d.]+){{11}}$", result.stdout)]
        if (check_count := len(re.findall(r"check: 0 wrong among (a sample of )?[1-9]", result.stdout))) != 4:
            violations.append(f"{check_count=}, expected 4")
        if "times DuckDB's rate" not in result.stdout:
            violations.append("no comparison with DuckDB")
        violations += [f"{path} remains" for path in directory.glob("output/*/state/*/cache")]
        processes = subprocess.run(["pgrep", "-f", f"{directory}/output"], capture_output=True, text=True, check=False)
        return violations + [f"{pid=} still runs" for pid in processes.stdout.split()]


run_check(find_violations)
