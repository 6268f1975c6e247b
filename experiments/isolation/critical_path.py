#!/usr/bin/env python3
"""Splits each request that exceeds 3 times its idle latency along its chain of thread wake-ups.

Usage: critical_path.py SAMPLES_FILE PERF_SCRIPT_FILE [EXAMPLE_COUNT]
"""
import bisect
import collections
import re
import sys
from typing import NamedTuple

LINE = re.compile(r"\s*(-?\d+) +\[\d+\] +([\d.]+): +(\S+?):? +(.*)")
SWITCH = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKING = re.compile(r" pid=(\d+) ")
SAMPLE_PERIOD_SECONDS = 0.0005
MIN_PRINTED_SECONDS = 0.00015


class Interval(NamedTuple):
    start: float
    end: float
    thread_id: int
    state: str


def strip_index(thread_name: str) -> str:
    return re.sub(r"[-#/\d]+$", "", thread_name).replace("sluice-", "").replace("swapper", "idle")


class Trace:
    """The state changes, wake-ups and CPU samples of each thread, in order of time."""

    def __init__(self, path: str) -> None:
        self.names: dict[int, str] = {}
        self.changes: dict[int, list[tuple[float, str]]] = collections.defaultdict(list)
        self.wakeups: dict[int, list[tuple[float, int]]] = collections.defaultdict(list)
        self.samples: dict[int, list[tuple[float, str]]] = collections.defaultdict(list)
        for line in open(path, errors="replace"):
            if match := LINE.match(line):
                self.add_event(int(match[1]), float(match[2]), match[3], match[4])

    def add_event(self, thread_id: int, time: float, event: str, text: str) -> None:
        if event.startswith("cpu-clock"):
            self.samples[thread_id].append((time, re.sub(r"^\S+ |\(.*|\S* ?(\w+\.)+(?=[A-Z])", "", text)))
        elif match := SWITCH.search(text):
            previous_id, next_id = int(match[2]), int(match[5])
            self.names[previous_id], self.names[next_id] = strip_index(match[1]), strip_index(match[4])
            self.changes[previous_id].append((time, "preempted by " + self.names[next_id] if match[3][0] == "R" else "blocked"))
            changes = self.changes[next_id]
            if changes and changes[-1][1] != "running":
                changes[-1] = (changes[-1][0], f"{changes[-1][1]}, behind {self.names[previous_id]}")
            changes.append((time, "running"))
        elif match := WAKING.search(text):
            changes = self.changes[int(match[1])]
            self.wakeups[int(match[1])].append((time, thread_id))
            if changes and changes[-1][1] == "blocked":
                changes.append((time, "woken"))

    def find_probe_thread(self) -> int:
        return max((thread_id for thread_id, name in self.names.items() if name == "java"), key=lambda key: len(self.changes[key]))

    def compute_critical_path(self, thread_id: int, start: float, end: float) -> list[Interval]:
        path = []
        while end > start and thread_id > 0:
            wakeups, changes = self.wakeups[thread_id], self.changes[thread_id]
            wakeup_index = bisect.bisect(wakeups, (end,)) - 1
            wake_time, waker_id = max(wakeups[wakeup_index], (start, 0)) if wakeup_index >= 0 else (start, 0)
            index = bisect.bisect(changes, (end,)) - 1
            while end > wake_time and index >= 0:
                path.append(Interval(max(changes[index][0], wake_time), end, thread_id, changes[index][1]))
                end, index = path[-1].start, index - 1
            end, thread_id = wake_time, waker_id
        return [Interval(start, end, 0, "unknown"), *reversed(path)]

    def list_symbols(self, interval: Interval) -> list[str]:
        samples = self.samples[interval.thread_id]
        return [symbol for _, symbol in samples[bisect.bisect(samples, (interval.start,)) : bisect.bisect(samples, (interval.end,))]]

    def describe_interval(self, interval: Interval) -> str:
        expected_count = (interval.end - interval.start) // SAMPLE_PERIOD_SECONDS
        lacks_samples = interval.state == "running" and len(self.list_symbols(interval)) < 0.6 * expected_count
        return f"{self.names[interval.thread_id]} {'stopped by the host' if lacks_samples else interval.state}"


def main() -> None:
    trace = Trace(sys.argv[2])
    probe_id = trace.find_probe_thread()
    first_time, last_time = trace.changes[probe_id][0][0], trace.changes[probe_id][-1][0]
    causes: collections.Counter[str] = collections.Counter()
    symbols: collections.Counter[str] = collections.Counter()
    examples = []
    request_count = 0
    for query, _, *times in [line.split("\t") for line in open(sys.argv[1])][1:]:
        start, latency, idle = (int(nanos) / 1e9 for nanos in times)
        if start < first_time or start + latency > last_time:
            continue
        request_count += 1
        if latency > 3 * idle:
            seconds: dict[str, float] = collections.defaultdict(float)
            path = trace.compute_critical_path(probe_id, start, start + latency)
            for interval in path:
                seconds[trace.describe_interval(interval)] += interval.end - interval.start
            causes[max(seconds, key=seconds.__getitem__)] += 1
            longest_symbols = trace.list_symbols(max(path, key=lambda interval: interval.end - interval.start))
            symbols.update(set(longest_symbols))
            parts = "; ".join(f"{cause} {1e3 * value:.1f}" for cause, value in seconds.items() if value > MIN_PRINTED_SECONDS)
            examples.append(f"{start - first_time:.3f} s {query} {1e3 * idle:.2f}>{1e3 * latency:.2f} ms: {parts} {longest_symbols[:2]}")
    print(f"{len(examples)} of {request_count} requests exceed 3 times their idle latency")
    for cause, count in causes.most_common(12):
        print(f"{100 * count / request_count:5.2f}% {cause}")
    print(", ".join(f"{symbol} {count}" for symbol, count in symbols.most_common(15)))
    if len(sys.argv) > 3:
        print("\n".join(examples[:: len(examples) // int(sys.argv[3]) + 1]))


main()
