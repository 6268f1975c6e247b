#!/usr/bin/env python3
"""Names the longest wait in the kernel's run queue of each request that exceeds 3 times its idle latency.

Usage: waits.py SAMPLES_FILE PERF_SCRIPT_FILE
"""
import bisect
import collections
import re
import sys

CRITICAL_THREAD = re.compile(r"sluice-(compute|network|control)|^java$")
SWITCH = re.compile(r"\[(\d+)\] +([\d.]+):.*prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+) next_prio=(\d+)")
WAKING = re.compile(r"\[(\d+)\] +([\d.]+):.*sched_waking: comm=.* pid=(\d+) ")
MIN_WAIT_SECONDS = 1e-4
MAX_CRITICAL_PRIORITY = 121


def strip_index(thread_name: str) -> str:
    return re.sub(r"[-#\d]+$", "", thread_name)


def read_waits(path: str) -> list[tuple[float, float, str]]:
    """Returns the end time, the duration and the cause of each wait of a thread that serves light queries."""
    runnable_since: dict[str, tuple[float, str]] = {}
    waits = []
    for line in open(path, errors="replace"):
        if match := SWITCH.search(line):
            _, time_text, previous_name, previous_id, state, next_name, next_id, priority = match.groups()
            time = float(time_text)
            runnable_since.pop(previous_id, None)
            if state.startswith("R"):
                runnable_since[previous_id] = (time, f"preempted by {strip_index(next_name)},")
            start, event = runnable_since.pop(next_id, (time, ""))
            if time - start > MIN_WAIT_SECONDS and CRITICAL_THREAD.search(next_name) and int(priority) <= MAX_CRITICAL_PRIORITY:
                waits.append((time, time - start, f"{strip_index(next_name)} {event} behind {strip_index(previous_name)}"))
        elif match := WAKING.search(line):
            runnable_since[match[3]] = (float(match[2]), "woken")
    return sorted(waits)


def main() -> None:
    waits = read_waits(sys.argv[2])
    causes: collections.Counter[str] = collections.Counter()
    samples = [line.split("\t") for line in open(sys.argv[1])][1:]
    for _, _, send_nanos, latency_nanos, idle_nanos in samples:
        start, latency, idle = int(send_nanos) / 1e9, int(latency_nanos) / 1e9, int(idle_nanos) / 1e9
        if latency > 3 * idle:
            overlapping = waits[bisect.bisect(waits, (start,)) : bisect.bisect(waits, (start + latency,))]
            _, duration, cause = max(overlapping, key=lambda wait: wait[1], default=(0, 0, ""))
            causes[re.sub(r"swapper/?\d*", "idle", cause) if duration > (latency - idle) / 3 else "no wait in the kernel"] += 1
    for cause, count in causes.most_common(12):
        print(f"{100 * count / len(samples):5.2f}% {cause}")


main()
