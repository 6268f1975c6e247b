"""Beside 32 heavy clients, 99% of light queries stay within 3 times their idle latency.

Two workers share half of the cores with their coordinator, and `bench slowdown` has the others.
CONTROL=1 starts no heavy client; the noise of a shared machine can then exceed the bound too.
"""

import os
import re
import subprocess

from harness import IS_CONTROL, SLUICE, Cluster, create_temp_directory, run_check

MIN_PERCENT = 99


def run_bench(*arguments: str) -> str:
    """Returns the output whatever the exit status, because a failed request counts as a late one."""
    return subprocess.run([SLUICE, "bench", *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout


def find_violations() -> list[str]:
    cores = sorted(os.sched_getaffinity(0))
    with create_temp_directory() as data:
        print(run_bench("generate", "--workload=dashboard", "--rows=3000000", "--seed=1", f"--output={data}"))
        os.sched_setaffinity(0, cores[:2])
        with Cluster(data, "--threads", "1") as cluster:
            os.sched_setaffinity(0, cores[2:] or cores)
            target = [f"--data={data}", f"--url=jdbc:postgresql://localhost:{cluster.pg_port}/sluice", "--no-check"]
            run_bench("run", *target, "--clients=4", "--heavy-clients=1", "--warmup=15", "--duration=1")
            output = run_bench("slowdown", *target, "--requests=100", "--warmup=3", "--duration=8", f"--heavy-clients={0 if IS_CONTROL else 32}")
            print(output)
            [percent] = re.findall(r"within 3x (\S+)%", output)
            return [] if float(percent) >= MIN_PERCENT else [f"within_bound_percent={percent}, expected at least {MIN_PERCENT}"]


run_check(find_violations)
