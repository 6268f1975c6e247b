#!/usr/bin/env python3
"""Runs `bench production`, and prints where its workers' time goes in the fill and in phase MIXED.

    profile_production.py FIRST_CORE LAST_CORE OPTION...

The cores are the engine's, and the options go to the benchmark. journal/time-profile.md has results.
"""

import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

THREAD_GROUPS = {"query": "sluice-(compute|long)", "load": "sluice-(decoder|fill|extract|export|preload|arrival|cache)",
                 "disk": "sluice-(disk|heavy|io|light)", "network": "sluice-(network|control)", "jit": "C[12] ", "gc": "GC|G1|VM T|Z", "other": ""}


@dataclass
class Sample:
    """Cumulative counters. `seconds` has the workers' CPU time by thread group, and that of the cores by state."""

    monotonic_seconds: float
    log_bytes: int
    seconds: Counter[str] = field(default_factory=Counter)
    worker_seconds: Counter[str] = field(default_factory=Counter)
    fill_percents: dict[str, int] = field(default_factory=dict)
    tier_bytes: dict[str, int] = field(default_factory=dict)


class Sampler:
    def __init__(self, state_directory: Path, cores: range) -> None:
        self.state_directory, self.cores = state_directory, cores
        self.query_log = state_directory / "coordinator-1/queries.jsonl"
        self.nodes = json.loads((state_directory / "cluster.json").read_text())
        self.thread_seconds: dict[tuple[str, str], tuple[str, float, float]] = {}

    def read_sample(self) -> Sample:
        sample = Sample(time.monotonic(), self.query_log.stat().st_size)
        for node in self.nodes:
            self.read_node(node["nodeId"], node["httpPort"], sample)
        for (node_id, _), (group, run_seconds, wait_seconds) in self.thread_seconds.items():
            sample.seconds[group if node_id.startswith("worker") else "coordinator"] += run_seconds
            sample.seconds["query_waits_for_core"] += wait_seconds * (group == "query" and node_id.startswith("worker"))
            sample.worker_seconds[node_id] += run_seconds
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if re.fullmatch(r"cpu\d+", name) and int(name[3:]) in self.cores:
                sample.seconds.update(idle=int(ticks[3]) / 100, iowait=int(ticks[4]) / 100, steal=int(ticks[7]) / 100)
        return sample

    def read_node(self, node_id: str, http_port: int, sample: Sample) -> None:
        directory = self.state_directory / node_id
        for task in Path(f"/proc/{(directory / 'pid').read_text().strip()}/task").iterdir():
            try:
                name, (run_nanos, wait_nanos, _) = (task / "comm").read_text(), (task / "schedstat").read_text().split()
            except OSError:
                continue  # The thread has ended.
            group = next(group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name))
            self.thread_seconds[node_id, task.name] = (group, int(run_nanos) / 1e9, int(wait_nanos) / 1e9)
        if node_id.startswith("worker"):
            with urllib.request.urlopen(f"http://127.0.0.1:{http_port}/health", timeout=10) as reply:
                sample.fill_percents[node_id] = json.load(reply)["fill_percent"]
            sample.tier_bytes[node_id] = sum(path.stat().st_size for path in (directory / "cache").iterdir())


def format_shares(first: Sample, last: Sample, core_count: int) -> str:
    core_seconds = (last.monotonic_seconds - first.monotonic_seconds) * core_count
    return " ".join(f"{name}={100 * (seconds - first.seconds[name]) / core_seconds:.1f}" for name, seconds in sorted(last.seconds.items()))


def print_fill(samples: list[Sample], core_count: int) -> None:
    ends = {node_id: 1 + max(index for index, sample in enumerate(samples[:-1]) if index == 0 or sample.fill_percents[node_id] < 100)
            for node_id in samples[0].fill_percents}
    node_ids = sorted(ends, key=ends.__getitem__)
    print("fill end_s/tier_MB/cpu_s:", *(f"{samples[ends[node_id]].monotonic_seconds - samples[0].monotonic_seconds:.0f}/"
          f"{samples[ends[node_id]].tier_bytes[node_id] / 1e6:.0f}/{samples[ends[node_id]].worker_seconds[node_id]:.0f}" for node_id in node_ids))
    print("fill to 90%, percent of cores:", format_shares(samples[0], samples[ends[node_ids[math.ceil(0.9 * len(ends)) - 1]]], core_count))


def print_queries(query_log: Path, first: Sample, last: Sample) -> None:
    lines = query_log.read_bytes()[first.log_bytes:last.log_bytes].splitlines()[1:-1]
    queries = sorted((query for query in map(json.loads, lines) if query.get("tenant")), key=lambda query: query["elapsed_millis"])
    tail_index = len(queries) * 99 // 100
    print("tenant queries:", len(queries), "elapsed_ms p50/p90/p99/max:",
          *(queries[index]["elapsed_millis"] for index in (len(queries) // 2, len(queries) * 9 // 10, tail_index, -1)))
    for label, group in (("all", queries), ("slowest 1%", queries[tail_index:])):
        means = {key: round(statistics.fmean(query[key] or 0 for query in group), 2)
                 for key in ("elapsed_millis", "queued_millis", "cpu_millis", "scanned_row_count", "attempt_count")}
        top_count = sum(count for _, count in Counter(query["tenant"] for query in group).most_common(3))
        print(label, *(f"{key}={value}" for key, value in means.items()), f"top_3_tenants={100 * top_count / len(group):.0f}%")


def main() -> None:
    cores = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
    Path(".sluice").mkdir(exist_ok=True)
    output_directory = Path(tempfile.mkdtemp(prefix="time-profile-", dir=".sluice"))
    process = subprocess.Popen(["bin/sluice", "bench", "production", f"--engine-cores={cores[0]}-{cores[-1]}", f"--output={output_directory}",
                                "--phase=COLD,MIXED", "--node-option=query-log=true", *sys.argv[3:]], stdout=subprocess.PIPE, text=True)
    assert process.stdout is not None
    for line in process.stdout:
        if line.startswith("Phase COLD"):
            break
    lines: list[str] = []
    reader = threading.Thread(target=lines.extend, args=(process.stdout,))
    reader.start()
    [run_directory] = output_directory.iterdir()
    sampler, fill_samples, mixed_samples = Sampler(run_directory / "state", cores), [], []
    while process.poll() is None and not (run_directory / "MIXED.json").exists():
        try:
            (mixed_samples if "Phase MIXED\n" in lines else fill_samples).append(sampler.read_sample())
        except OSError as error:
            print(f"skipping a sample: {error!r}", file=sys.stderr)
        time.sleep(0.5)
    reader.join()
    print("".join(lines[-6:]), end="")
    print_fill(fill_samples + mixed_samples[:1], len(cores))
    window = json.loads((run_directory / "MIXED.json").read_text())["window"]
    first, *_, last = (sample for sample in mixed_samples if window["startNanos"] <= sample.monotonic_seconds * 1e9 <= window["endNanos"])
    print("MIXED, percent of cores:", format_shares(first, last, len(cores)))
    print("MIXED cpu_s by node:", *(f"{seconds - first.worker_seconds[node_id]:.0f}" for node_id, seconds in last.worker_seconds.items()))
    print_queries(sampler.query_log, first, last)
    sys.exit(process.wait())


main()
